# Corrupt cache files failed queries

**Found by** an independent tester (a model), on disk faults.

**How it showed.** After bits flipped in several files of one node's `object-cache/`, queries got 500 with "corrupt data". The
error named an object that was intact in the bucket.

**Cause.** After corrupt data, a task evicted the objects that it had read so far, and ran once more. If that run reached another
corrupt file, its error was final.

**Fix.** The second run reads only the bucket, and overwrites the cached ranges. A corruption error is therefore always the
bucket's. A round's probe already fell back to the bucket, and digest tables have a checksum in each row.

**Test.** `TestTaskSurvivesCorruptCacheFilesInSeveralRoundTrips` in `internal/query/worker`.

**Cost.** The second run also fetches the ranges that were cached intact.
