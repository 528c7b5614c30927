# One damaged tenant failed the backup of all

**Found by** the maintainers, as a cost of [the inventory](../../decisions/backup-with-an-inventory.md).

**How it showed.** One missing data object or corrupt manifest failed every backup until an operator repaired it, so no tenant had a recent one.

**Cause.** An inventory could only describe a complete backup, and the publication before the copy failed for a deferred section.

**Fix.** The inventory names the manifests and rule documents that it omits, and keeps the copied data objects of such a tenant. The command
and `verify` still exit with 1. A restore needs `--allow-damage`, and then makes the tenant's queries fail until a rebuild. A prune keeps
the last backup of each omitted root, so a schedule of incomplete backups cannot delete it.

**Cost.** Inventory format 2, from cluster version 2 on. A prune may keep more backups than `--keep`.

**Later.** A damaged unpublished level-0 object, a damaged ledger, or a corrupt manifest with a corrupt marker failed the publication before the copy, and
so the whole backup. The node now answers such a failure with 412, and the inventory omits `level0/`. The tenants of those lines are unknown, so a restore with
`--allow-damage` [fails all searches](restore-omits-unpublished-lines-silently.md) until they are abandoned. It has every line of the previous backup, which is the only alternative. A prune keeps the last backup without that omission.

With a missing level-0 object, the backup never returned, for the same reason as [`admin compact`](../storage/compact-hung-on-a-missing-object.md). The
publication now reads the ledgers before it waits for the replicas, which costs one more read of each.

**Open.** Damage of the settings, the usage or the audit log still fails the whole backup.
A compaction that deletes a tenant's objects faster than 64 passes copy them now costs only that tenant's part. No copier can finish
there without a hold that every deletion reads, which was not built. `TestBackupFinishesBesideFasterCompactions` is expected to fail.

**Tests.** `TestDamagedTenantLeavesABackupOfTheOthers`, `TestPruneKeepsTheLastBackupOfAnOmittedRoot`,
`TestDamagedLevel0ObjectLeavesABackupOfTheOtherTenants`, `TestPublishFlushedNamesAMissingLevel0ObjectWithoutWaitingForItsNotice`.
