# A rebuild never committed while its tenant kept publishing

**Found by** an independent tester (a model), on the storage path.

**Symptom.** A tenant with 2,600 objects lost one page of its manifest. `admin rebuild` gave 503 after 47 s, each time.

**Cause.** The rebuild read the root's ETag, described every object, and then wrote by conditional PUT. Any commit in between
discarded all of its work.

**Fix.** The rebuild builds its tree once. Each attempt at the PUT applies only the changes that writers have committed since.
The rewrite that follows runs on the tenant's owner. On another node, it competed with other merges, and could end with 500.

**Tests.** `TestRebuildsFinishBesideWritersAndEachOther`, `TestRebuildLeavesTheRewriteToTheOwner`.

**Cost.** The rebuild holds the readable pages of the manifest in memory.
