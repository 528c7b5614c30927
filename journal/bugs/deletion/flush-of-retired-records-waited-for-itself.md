# The flush of a retired partition waited for itself

**Found by** an independent tester (a model), reviewing [a fix](early-copy-of-expired-lines-returns.md). After `repair-ring`, one tenant's backfill
gave all searches 503 for 45 s per round of flushes. A node that returned while another was down waited as long, and its expired lines returned.

**Cause.** Such a flush first flushes the cluster, which includes the retired partition itself. While a rebuilt ring recovers, that cannot succeed at all.

**Fix.** The step is skipped during the recovery. Otherwise, its flush covers only the partitions that the ring lists.

**Cost.** A request payload of cluster version 2; before `finalize-upgrade`, a returning node still waits. A node that returns during a recovery
adds no deletion before its copies.

**Tests.** `TestRebuiltRingFlushesABackfillWithoutAFlushOfTheCluster`, `TestPublicationOfARetiredReplicaAdvancesTheRingVersion`.
