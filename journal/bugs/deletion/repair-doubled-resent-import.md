# A resent import was stored twice after a repair of the settings

**Found by** an independent tester (a model), reviewing two fixes: after a lost page and `repair-settings --confirm`, a resend gave 20 lines instead of 10.

**Cause.** The identity of an import includes the `arrival_end` of the expiry's deletion, and the repair did not restore that. Before
`finalize-upgrade`, it [added no deletion](repair-deleted-unpublished-lines.md). And after [a rebuild had added one](early-copy-of-expired-lines-returns.md),
the longer retention raised its `arrival_end` above the value in the manifest.

**Fix.** An unchecked deletion is stored in the existing list, with a range that is empty for the previous release, so it needs no cluster version.
A deletion of the same expiry keeps its `arrival_end`.

**Later finds.** [Old nodes](old-nodes-double-import-after-repair.md) exempted no resend from such a range, and [two other cases](repair-loses-arrival-end-of-import.md) had the same effect.

**Tests.** `TestDeletionOfARepairAppliesOnlyAfterAPublicationAndASearch`, `TestUncheckedDeletionIsStoredAsAnEmptyRangeForThePreviousRelease`,
`TestLongerRetentionKeepsTheArrivalEndOfADeletionForLateCopies`.
