// Package ring defines the cluster's placement: its nodes, its partitions and each tenant's shuffle shard.
//
// The ring is one versioned object in the bucket (docs/formats/ring.md). This package holds its immutable snapshots,
// the lookups on them and the sequential bucket operations. Package controller decides the next version without I/O,
// and package membership runs both on a node.
//
// # Lease
//
// The holder increments counter every 2 s. A node takes the lease when it has seen the same counter for 9 s on its own
// clock, when holder is absent, or when the holder is an earlier generation of itself. The holder releases the lease
// when it shuts down, is removed, or has not reached most nodes for 10 s. Two controllers at once are safe.
// ring_version never decreases. time is the holder's, in Unix microseconds. It shows a starting node that the time was
// corrected backward while all nodes were stopped, so it decreases only after the ring has that correction.
//
// # Registrations
//
// Only a rollback of this object together with its version marker can give two processes one generation. The ring lists
// the rpc_address of one. The replicas, disk and stop markers of the other then do not count as caught up.
//
// # Stop markers
//
// After SIGTERM, a node ends all voting and adds stop to its own registration. Its next start writes none, and only
// then reads the ring. It keeps the markers' notices as stopped_notices, by partition ID. A replica with an empty disk
// does not catch up while one of those objects is missing and unpublished, and a lost partition does not become
// recovered while one of a stop marker is.
//
// The start keeps the whole record as withdrawn_stop, with its own generation in the markers. It writes that as stop if
// it ends before it serves. For a process without the ingester role, the markers of withdrawn_stop are valid while it
// runs.
//
// A marker replaces the replica's answer when a partition is retired, and when a peer whose generation the ring lists
// catches up. It is never a vote for a query.
//
// # Version markers
//
// A marker only grows, and accepts one hash for each version. No process uses a ring version or a generation, or writes
// the next ring version, before it is marked. A start whose registration is behind its marker takes a generation above
// the marker's, and ignores that registration's token and stop. A missing marker is written again by the next read of
// the ring, or the node's next start.
//
// # Missing or old objects
//
// Before it registers, a node compares the ring and its registration with this evidence. If either is behind, the node
// waits, and answers 503 with the object's key.
//
//   - The ring's version marker: A ring version and its content.
//   - The lease: A ring version, and its holder's generation.
//   - The ring: Each node's generation.
//   - The node's stop: A ring version and a partition ID.
//   - Keys under level0/, ledgers/ and tenants/: A partition ID.
//   - The data directory: A ring version, a partition ID and a generation.
//
// A running node keeps its ring, and the controller writes no successor of a ring that is older than a node's. A repair
// skips 1,000,000 versions, generations and partition IDs.
//
//   - Object: The ring. The controller, with a quorum of every partition: Writes its own ring again. During a ring
//     change, every serving node must answer. It does not replace a repair that it has not seen. ringlog admin
//     repair-ring: Writes a recovering ring with one lost placeholder partition.
//   - Object: A registration. The controller, with a quorum of every partition: Raises generation_floor. A running node
//     then writes its registration again, and a start may replace it. ringlog admin repair-ring: The same.
//
// The lease protects no data. Any node with an intact ring replaces it, continuing from the last counter that it has
// read.
package ring
