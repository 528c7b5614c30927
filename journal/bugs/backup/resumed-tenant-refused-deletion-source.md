# After `tenant resume`, every deletion source counted as older than the backup

**Found by** an independent tester (a model), on the operator's tools. A backup that was taken while a tenant was deleted could not be restored with
`--deletions-from` once that tenant was resumed.

**Cause.** An earlier end of a request proved an older source. But a resumption lowers the end of the tenant's deletion.

**Fix.** That request has its own order: deleted, resumed, deleted again. A source at an earlier stage is refused; it would have deleted the next owner's lines.

**Cost.** None.

**Test.** `TestLaterSettingsMustContinueTheDeletionOfATenant`.
