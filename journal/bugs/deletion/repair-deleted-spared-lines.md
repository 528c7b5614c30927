# A repair of the settings deleted lines that a longer retention had spared

**Found by** an independent tester (a model), reviewing a fix. After an expiry, a longer retention and a corrupt settings page,
`repair-settings --confirm` erased 5 visible lines, and a resent import was returned twice.

**Cause.** The repair added the manifest's full cutoff, but the lost page had an earlier one.

**Fix.** The repair searches the stored entries as a longer retention does, and adds no deletion if that fails. Adding none at all was rejected:
the imports that the lost deletion had exempted would get another identity, so their resends would be doubled.

**Cost.** The repair reads objects before each cutoff, for up to 45 s. A stored copy of expired lines returns.

**Remains** (by reading). The search missed [unpublished lines](repair-deleted-unpublished-lines.md). A resent import is still
doubled if the search gives another cutoff than the lost page had, as when the spared lines were deleted meanwhile.

**Tests.** `TestRepairOfTheSettingsKeepsLinesBeforeTheCutoffOfAnExpiry`, `TestRepairAddsNoDeletionIfTheSearchOfStoredEntriesFails`.
