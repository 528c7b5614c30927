# A recovery did not wait for crashed ingesters that had restarted as queriers

**Found by** an independent tester (a model), by reading the fixes for the ring, and then shown on real processes.

**How it showed.** Three nodes crashed with unflushed lines, and restarted with `--roles querier`. After a rebuild of the ring and
the start of three other ingesters, queries answered 200 without those lines.

**Cause.** A recovery waited only for nodes with the ingester role, and a node without it never opens its WAL.

**Fix.** Such a node says in its registration and its ring entry that its data directory may hold unflushed records. A recovery waits
for it, whether it runs or not, and the 503 names it.

**Tests.** `TestI8RecoveryWaitsForNodesThatHaveLostTheIngesterRole`, `TestRecoveryNamesARunningNodeWithAnUnflushedWAL` and
`TestCrashedIngesterThatRestartsAsAQuerierReportsItsWAL`.

**Cost.** An optional field in the ring and in the poll messages. After a rebuild, a former ingester with an old WAL must be started
as an ingester or with an empty directory, or be declared lost.
