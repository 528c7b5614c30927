// Package catalog records in the bucket which objects hold acknowledged data: a manifest for each tenant, and for
// each partition a ledger of its published level-0 objects. docs/formats/catalog.md describes the formats.
//
// Store is the protocol. It is sequential code that takes time, randomness and parallelism from an Environment and
// holds no lock during I/O, so a simulation can replay it exactly. Catalog adds request coalescing.
//
// # Protocols
//
// Commit. Read the root. Upload objects under keys with its epoch. Write the changed pages under new keys, then the
// root by conditional PUT. On a conflict, read the root again and repeat, unless an object to remove is gone or
// has become checked (T32), or min_epoch has passed the new objects.
//
// A new object stays checked only if no object that overlaps it in keys and time has a checked_since after the version
// that its writer probed (T8). The marker must have the hash of the root that a PUT replaces, and the commit ends when
// it has that of the new one. The marked versions are therefore one sequence, even if a PUT in flight applies to a
// restored root.
//
// Failed PUT (T2). It may have applied, whatever its status, so read the root again. If its version is unchanged,
// sending the PUT again is safe, because at most one of the two can apply. If the marker has another hash for the PUT's
// version, it has not applied. If the root lists the new object, the commit succeeded. If it does not, and
// removal_count has changed, the object may have been committed and replaced: the writer uploads a new one. Only
// garbage collection deletes the objects of a failed commit.
//
// Garbage collection (I7). Raise min_epoch by conditional PUT. Then list the tenant's keys: those below min_epoch that
// this version of the manifest does not refer to can never be referred to again. That depends on no clock, so a writer
// or a collector may pause for any time. A background collection leaves the current epoch open, and also each one that
// has had an upload since the node's previous collection, so that a long merge can commit. A publication that is
// refused nevertheless repeats its merge in an epoch up to 1,024 above the root's, which stays open for as many
// collections. A forced collection and a rebuild close those too.
//
// Deletion delay. Obsolete objects stay for --deletion-delay, for the queries that planned with them. A reader that
// finds an object missing reads the manifest again or, for a level-0 object, the ledger and then the manifest. Backups
// rely on the delay too, so it is measured on the monotonic clock, and never cut short. Garbage collection finds the
// keys that a restart lost, or that a full deletion queue refused: it runs in the two compaction intervals after
// either, and otherwise in every twelfth.
//
// Caching (T3). Each replica reply and the ring version supply a mark: a counter that increases after a commit that the
// sender relies on. A cached root is used only if its read began after the node had seen all marks of the query, and
// the current version of the settings. After a minute it is read again, but still used if that takes over 0.1 s. A
// replica raises its mark when it drops a notice, after a commit or a deferral. A rebuild and the commit of deferred
// sections advance the ring version. Pages are immutable and are cached by key.
//
// Recent entries are those of the last 20 minutes. Before their commit, the workers of the new objects cache them. The
// root and its new pages are then copied to the tenant's first two workers, and the replicas get a receipt with the
// root's version, which their replies require instead of a mark. A mark is still needed for what left a replica without
// a receipt or before its start, for a partition that has left the tenant's shard, and if a replica answers alone. A
// rebuild starts a new ring.State.ManifestEpoch, which invalidates all copies.
//
// # Damage
//
// One faulty response is not damage. An object is missing only if a listing lacks it too. A whole object is accepted if
// its ETag is its MD5, or else if a second response is equal, so a bucket with SSE-KMS costs two requests for each
// changed document. Repairs, and verify after a checksum error, read ranges until two responses are equal. An
// unsupported format version is not damage either: it gives 503, and nothing is deferred or rebuilt.
package catalog
