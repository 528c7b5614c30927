// Package publish merges level-0 objects into sorted runs, commits those to the tenants' manifests, and then records the
// level-0 objects in their ledgers. It keeps every entry: only package compact expires.
//
// A partition merges the sections of a small tenant itself, to unchecked runs in the fast encoding. It offers those of a
// large tenant to that tenant's owner; see round.go.
//
// # Protocols
//
// Publish. Commit each tenant's sections, then add the level-0 objects to the ledger. A flush that finds one of its
// records in a root leaves no object. A level-0 object is deleted only when it is in the ledger. One that is in no
// ledger after 6 compaction intervals, and at least 2 publish intervals, plus the pack interval for a pack, is
// published from its own footer. Publishing expires nothing. A ledger only grows, except that admin restore --salvage
// removes the intact level-0 objects that the copy stores from it and from its marker.
//
// Packs. Commit the larger tenants, and upload the others as level-0 objects, numbered from the start of a block of
// 10,000 sequences. Once all three replicas have their notices, add the replaced objects and the rest of the block to
// the ledger. That ledger requires the packs: until it lists them, they must exist, and the manifests may lack entries
// of the objects that it lists.
//
// Rounds. A partition offers a large tenant's records to the tenant's owner, and waits for the commit. If that fails,
// it flushes the tenant for 30 s, and offers the sections to up to three owners. An owner runs one round at a time:
// every 10 s, or every 2 s while a part and a half of hot records or 128 MiB of other lines wait. round_queue.go says
// which offers it takes or refuses under overload.
//
//  1. It cuts hot records, which share a few services, into parts by time, and the others into up to four key ranges
//     first. It finds a resend of a record from the last 5 minutes by its SHA-256, and makes its parts spare. A
//     worker reads records from the nearest replica, and returns hashes of the entries that another part could have; a
//     part that repeats one is unchecked. Sections are cut into parts of 32 to 64 MiB of lines, by stream key and,
//     within a large stream, by time.
//  2. Each part goes to the worker that would finish it first, which keeps the result in its disk cache. A part that
//     takes twice as long as most others is also started on another worker.
//  3. The worker cuts its entries at 16 s, 2 minutes, 16 minutes and 3 hours before the round's median time, and at 1
//     minute and 3 hours after it. Each of these windows is a sorted run. Those beyond 3 hours are unchecked, in the
//     fast encoding.
//  4. It probes the checked objects for copies, and writes those entries to spare objects. The nodes that built the
//     objects exclude those without a candidate, and the worker reads the others. A window whose probe fails is unchecked.
//  5. The owner commits all parts and their sources' IDs at once. It probes again the objects that the commit leaves
//     unchecked, marks them as checked, and rewrites only those with a copy.
package publish
