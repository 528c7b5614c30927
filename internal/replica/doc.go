// Package replica is the protocol that one replica of a partition runs: it stores records, exchanges summaries with
// its two peers, repairs, catches up after a restart, and decides who flushes and publishes. It also holds the
// quorum rules that writers and readers apply to the replies. docs/guarantees.md defines the invariants (I) and the
// counterexamples (T) that the comments name.
//
// A Replica is a deterministic state machine. All its effects go through an Environment, so the ingester and the
// simulation in test/simulation run the same code. It is not safe for concurrent use.
//
// # The forms of an entry
//
// An entry moves through three forms, and each replica keeps one form until it has durably stored the next (I5):
//
//	Record           in the WAL; a writer appends it to all three replicas
//	   | flush       one replica uploads many records as one level-0 object
//	Notice           names that object and the records that it covers; the peers fetch it
//	   | publish     one replica adds the objects to their tenants' manifests
//	State.Published  the IDs of the notices and their records; the peers learn them from summaries
//
// A large tenant's records normally skip the notice: one replica publishes them as a slice.
//
// There is no leader and no order of records. Each step may run twice, on two replicas: that costs storage until
// compaction, and never changes an answer.
//
// # Events
//
// Replicas send each other one kind of message, the Summary, which holds the sender's whole state as sets of IDs. A
// lost summary therefore needs no retransmission. Every event (Tick, Receive, or a callback of the Environment)
// updates the state and then calls advance, which compares it with the peers' last summaries and starts what is due:
//
//	catchup.go   when a restarted replica may count toward quorums again (I6)
//	in_sync.go   when one replica may answer for the partition
//	repair.go    what to copy from a peer
//	damage.go    when to read a damaged record again, and when to drop it
//	abort.go     which damaged records were never acknowledged
//	stop.go      what to flush before the node exits, and what its stop marker proves
//	slice.go     which records to publish as a slice
//	level0_fallback.go  when a large tenant is flushed instead
//	flush.go     which records to upload
//	publish.go   which notices to publish
//	state.go     when to save the State
//	exchange.go  when to send summaries
//
// # Terms
//
// A replica's rank is its index, 0 to 2, in the partition; work goes to the lowest rank that can do it. A generation
// numbers the starts of a node. A placement numbers the assignments of tenants to partitions, and the fence is the
// least placement that still takes writes; see package ring.
package replica
