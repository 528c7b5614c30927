// Package table finds the copies among a large tenant's recent entries, without reading a stored line.
//
// A Row is an entry's second, level and digest. The tenant's table nodes divide the digests by Range, and each caches
// the rows of the checked objects back to a horizon. The cache decides three things:
//
//   - A claim tells the flusher of a slice which entries are copies, before it encodes them. It is only advice, and so
//     are the owner's reservations of records and its choice of the table nodes.
//   - A validation tells the tenant's owner which uploaded slices it may commit on one root of the manifest.
//   - A count learns which of its uncommitted entries a checked object of its root, or another source, has too.
//
// Table is the state machine of one range. It performs no I/O and reads no clock. Service connects the tables of a
// node to the other nodes, and is also the flusher's and the owner's side of the protocol. It waits only in its
// catalog.Environment and its Cluster, so a simulation replays it exactly.
//
// # Invariants
//
//  1. A table answers for a named root, or refuses. The name includes a digest of the root's checked objects, which the
//     table recomputes after each delta. Versions repeat after a rollback of the bucket, so they only order advice.
//  2. A table answers for a second only if it has indexed every checked object of that root that reaches the second.
//     The horizon never moves back, because the rows before it are gone although their objects count as indexed.
//  3. Only the rows of uploaded objects decide a validation or a count. Claims never do.
//  4. The owner's conditional PUT replaces exactly the validated root. Checked objects therefore share no entry (I13),
//     and each entry of a spare object is in a checked one (I14). The root lists the records of a slice only with
//     all its objects, but its checked objects may be committed earlier.
//  5. A flusher submits the same objects again only after a verdict that they were not committed. Otherwise they could
//     be committed, replaced by compaction, and then added again after their deletion (T2).
//  6. A count has one root and one table for each range. The first source that sends a row counts it, and gets the same
//     answer when its task is repeated. The caller must therefore read each source completely, or discard the count.
//
// No invariant depends on which nodes are chosen, on their agreement, or on a timeout. A shortage of memory or an
// unreadable object moves the horizon, and earlier entries are then committed unchecked and counted by comparison.
package table
