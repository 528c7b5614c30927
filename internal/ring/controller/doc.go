// Package controller decides the next version of the ring. It is a deterministic state machine without I/O, goroutines
// or a clock: equal sequences of calls give equal results.
//
// The lease holder repeats one round: it reads the ring, calls SelectTargets, polls those nodes, passes the
// registrations that SelectRegistrations names to ObserveHolder and the replies to Decide, writes the result by
// conditional PUT, and waits for GetRoundDelay. It performs SelectPublications in the background. All polls and reads
// of a round must end before the next round starts.
//
// A decision stays safe however late it is written, because the PUT applies only to the version
// from which it was made. A new Controller needs no state from its predecessor.
//
// # Life of a placement
//
// Joining, removal, replacement and shard resizing all add a placement. Each step is one ring version.
//
//   - Added, and read at once: The previous placement is writable, and the older ones are fenced.
//   - Writable: In all but at most two partitions, two replicas report the version. Each new partition has two ready
//     replicas. If its third node is unreachable and no push waits for the placement, they are in sync, or 6 s have passed.
//   - Abandoned: It is not writable after 15 s, or two nodes of a new partition are unreachable.
//   - The older ones are fenced: All reachable nodes know that it is writable, or 5 s have passed.
//   - An older one is retired: In each of its partitions, two replicas enforce the fence and hold nothing of it that is
//     unpublished. Both are ready, neither is superseded (T1), and both were ready at the same generation in the
//     previous polling round (T4).
//
// One replica that is in sync counts as two, if the marker of its registration has its generation. A node whose
// registration has a stop counts as having every version. Its replica counts as ready if it has a marker, and as
// drained once the controller has published the marker's objects. If two replicas are running, the controller does that
// 30 s after the last ring change. While a node is leaving, it repairs the damage that keeps running replicas from draining.
//
// # Lost partitions
//
// A lost replica gets no request and refuses records. A partition with two or more of them is lost, and takes no
// writes.
//
//   - Publication: The controller publishes the partition's level-0 objects at once, and sets recovered. Another lost
//     replica, or a restart of the survivor, needs another publication.
//   - Queries: They get 503 until then. Afterwards they confirm their ring with the bucket, and need the reply of the
//     survivor at survivor_generation.
//   - Copy: The survivor copies what running lost replicas hold, and answers no query until it has. It waits 10 s for a
//     silent one, also after its own start.
//   - Retirement: The survivor has published what it holds. So has each lost replica that answers, unless its backlog
//     has not changed for a minute.
//
// The retirement moves published_through a day past the corrected time, or to the latest timestamp in any manifest if
// that is later. Until then every query needs the bucket. The end of a recovery does the same.
//
// # Automatic replacement
//
// A node becomes down when no reachable partition peer has had contact with it in both directions for the dead timeout
// (60 s by default), and the controller's own polls have failed for half of that. A node whose RPC connections work in
// only one direction answers no poll, and gives up the lease. A node that has recorded its stop becomes down once the
// ring and the set of running nodes have been unchanged for 5 s, if one of its partitions has no running quorum. So
// does any unreachable node 5 s after it has left a replica in sync alone. A stopping node that a quorum needs becomes down at
// once; see stopping.go. No other ingester is replaced:
//
//   - while fewer than three ingesters are reachable;
//   - while most of its zone is unreachable, unless it is the zone's only ingester;
//   - while most of the cluster is unreachable, or more than two partitions have no quorum.
//
// In the last two rules, a node that has recorded its stop does not count as unreachable.
package controller
