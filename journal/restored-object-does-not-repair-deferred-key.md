# A restored level-0 object does not repair a missing or truncated deferred object (open)

**Found by** an independent tester (a model), on the [fix that copies a corrupt deferred section again](restore-deleted-a-repaired-object.md).

**How it shows.** A flush was deferred, and its object under `level0/deferred/` was then lost or truncated. The operator restored
`level0/PARTITION/ID` from a backup, as the documentation allowed. The tenant still got 503 after 90 s, in 2 of 2 runs for each damage.
If the deferred object was missing, the nodes also deleted the restored object unpublished. The `admin rebuild` that the 503 names would
then abandon the lines, which the tester did not run. Restoring the object under the deferred key works.

**Cause.** `replaceCorruptDeferred` takes only `pass.failed`, which lacks the objects whose footer `readLevel0Objects` cannot read.
It and `selectObjectsToKeep` list only stored deferred objects.

**What changed.** Only the documentation, which now says to restore the object under the deferred key.

**Suggested fix,** from the tester and not tried, for lack of time. Add the objects with unreadable footers, and the result of
`ListMissingSections`, to both functions.

**Test.** `TestRestoredLevel0ObjectRepairsAMissingOrTruncatedDeferredObject` in `internal/storage/compactor` is expected to fail. It also
requires that the deferred key repairs both kinds of damage.
