# Each failed restore can double the work of the next

**Found by** an independent tester (a model), on restores with a failing store.

**How it showed.** The store failed after `admin restore` had uploaded a tenant's copies, and before their commit. Over five attempts
the tenant grew from 70 to 1,931 objects. Answers were right, but the cluster stored 38 copies of each entry until compaction.

**Cause.** `AdoptUnlistedObjects`, the [fix for outdated manifests](restore-trusted-outdated-manifest.md), gives its copies new IDs in
an open epoch. The next attempt adopts the originals and every uncommitted copy.

**Still open.** A copy could keep the writer and sequence of its source, as in `manifestRebuild.collectObjects`. That changes which
objects a restore keeps, and there was no time to have it tested. The earlier fix stays, because its bug omitted lines.

**Test.** `TestFailedRestoresDoNotMultiplyTheCopies` in `internal/storage/compactor` is expected to fail.
