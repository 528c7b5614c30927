# A backup did not restore if a tenant was first published during it

**Found by** an independent tester (a model), on backups.

**Symptom.** After `admin restore`, every query of every tenant got 503 "lines of its former partitions are still being published".

**Cause.** The last pass of a backup copies a new tenant's objects, but not its manifest, which then looks lost. One tenant's
damaged manifest also kept the recovery of the ring from finishing; see `damaged-manifest-blocks-other-tenants.md`.

**Fix.** `admin restore` builds a manifest from the objects of each tenant that has neither a root nor a marker. An empty
manifest would have let garbage collection delete the objects if the root was really lost. The steps of a backup are unchanged,
so existing backups restore too.

**Test.** `TestBackupsOfABusyClusterRestoreEveryFlushedLine`.

**Cost.** A restore lists all data objects.
