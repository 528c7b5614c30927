# A restore with `--allow-damage` omitted unpublished lines without a failing query

**Found by** an independent tester (a model), in the review of [another fix](damaged-tenant-failed-the-backup-of-all.md). A section of an unpublished level-0 object was corrupt, so its tenant's query got 500.
The backup exited with status 1, and the restore warned. The restored query got 200 with 5 of 10 lines. With only a corrupt ledger, 3 of 8 tenants lacked lines.

**Cause.** The inventory records only `level0/`, and the restore left no evidence of it in the new bucket.

**Fix.** The restore records a placeholder as a missing level-0 object, as a salvage does for a real one. The recovery of the restored ring waits for it, so every
search gets 503 until `ringlog admin abandon-object`. Pushes are accepted meanwhile. A list of tenants would be incomplete after the loss of a footer or a notice.

**Cost.** Tenants that lack no line wait for that command too. Intact lines behind a corrupt ledger are still not in the backup.

**Test.** `TestDamagedLevel0ObjectLeavesABackupOfTheOtherTenants`, which failed without the fix.
