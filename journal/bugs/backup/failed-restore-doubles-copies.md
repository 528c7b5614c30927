# Each failed restore doubled the work of the next

**Found by** an independent tester (a model), on restores with a failing store.

**How it showed.** The store failed after `admin restore` had uploaded a tenant's copies, and before their commit. Over five attempts
the tenant grew from 70 to 1,931 objects. Answers were right, but the cluster stored 38 copies of each entry until compaction.

**Cause.** `AdoptUnlistedObjects`, the [fix for outdated manifests](restore-trusted-outdated-manifest.md), gave its copies new IDs in
an open epoch. The next attempt adopted the originals and every uncommitted copy.

**Fix.** A copy keeps the writer and the sequence of its source, as in a rebuild, and the restore copies one intact object for each such pair.

**Test.** `TestFailedRestoresDoNotMultiplyTheCopies` in `internal/storage/compactor`.

**Cost.** Each failed attempt still leaves its uploads to garbage collection.
