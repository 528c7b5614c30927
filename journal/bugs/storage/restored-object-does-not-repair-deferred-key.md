# A restored level-0 object did not repair a missing or truncated deferred object

**Found by** an independent tester (a model), on the [fix that copies a corrupt deferred section again](../backup/restore-deleted-a-repaired-object.md).

**How it showed.** A flush was deferred, and its object under `level0/deferred/` was then lost or truncated. The operator restored
`level0/PARTITION/ID` from a backup, as the documentation allowed. The tenant still got 503 after 90 s, in 2 of 2 runs for each damage.
If the deferred object was missing, the nodes also deleted the restored object unpublished. The `admin rebuild` that the 503 names would
then abandon the lines, which the tester did not run. Restoring the object under the deferred key works.

**Cause.** The repair took only the sections whose merge had failed, which omits those with an unreadable footer. It and the deletion of
level-0 objects also knew only the deferred objects that were stored.

**Fix.** One function repairs every deferred section that is corrupt, or that the tenant's version marker names and the bucket lacks. The
publication of deferred sections, the deletion of level-0 objects and `admin rebuild` all call it first.

**Test.** `TestRestoredLevel0ObjectRepairsAMissingOrTruncatedDeferredObject` and `TestRebuildAbandonsNoDeferredSectionThatALevel0ObjectHas` in
`internal/storage/compactor`.

**Cost.** Before it deletes level-0 objects, the node with that job reads each tenant's version marker: once in a compaction interval, and in
`admin compact`. Only that pass finds a tenant whose deferred objects are all missing, so its repair can take as long.
