# A restore with `--allow-damage` omits unpublished lines without a failing query (open)

**Found by** an independent tester (a model), in the review of [another fix](damaged-tenant-failed-the-backup-of-all.md). A section of an unpublished level-0 object was corrupt, so its tenant's query got 500.
The backup exited with status 1, and the restore warned. The restored query got 200 with 5 of 10 lines. With only a corrupt ledger, 3 of 8 tenants lacked lines.

**Cause.** The inventory records only `level0/`, although footers and notices often name the tenants.

**Why that fix stays.** Without it, there is no new backup, and the previous one lacks those lines too. No fix was attempted.

**Leads.** Return the tenants with the 412, and make them wait for a rebuild. Or defer the corrupt section and repair the ledger, as a recovery does.

**Test.** `TestDamagedLevel0ObjectLeavesABackupOfTheOtherTenants` has the expected failure.
