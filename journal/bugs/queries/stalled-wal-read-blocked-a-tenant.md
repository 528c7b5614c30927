# A stalled read of the WAL blocked a tenant's queries

**Found by** an independent tester (a model), on disks.

**How it showed.** While the reads of one WAL segment hung, the node answered no query of 5 of 12 tenants, ignored `--query-timeout`, and stayed ready.

**Cause.** A task read its records in its CPU slot, and a task that had lost to its hedge kept that slot. The tenant then got no further one, not even to
parse a query, and that wait had no deadline. The stall detection watched only writes.

**Fix.** A read gives up its slot after 10 ms. Releasing it before each read would queue a search behind other work once for each record. A read that
lasts 10 s is a fault of the disk, even while other reads finish. The query's timeout includes the wait before parsing.

**Cost.** A timer for each record that a search reads from the WAL. A stalled task keeps its memory and its thread until the read returns.

**Test.** `TestStalledReadOfARecordLeavesTheTenantACPUSlot`, `TestOneStalledReadIsAFaultWhileOtherReadsFinish` and
`TestQueryTimeoutIncludesTheWaitForTheSlotOfParsing`. The tester's script passes.
