# Tests assumed that a push is stored in one partition

**Found by** a developer (a model), who ran the end-to-end tests with stalls of up to 3 s in each `fsync`, after tests had
failed on a machine with a slow disk. A second build sent each record to further partitions on purpose.

**How it showed.** Six tests failed in some runs. Three found 2 or 3 level-0 objects where they expected one. One declared a
partition lost, and the query still failed. Two compared the scanned lines or the chunks of an unflushed push with 1.

**Cause.** If a partition takes more than 300 ms to acknowledge a record, the distributor sends it to another one too. Both
copies stay until they are published. Results count the entries once, so the product kept its promises.

**Fix.** Only tests changed.

- `TestDamagedObjectIsNamedByQueriesAndVerification`, `TestAbandonedObjectFailsNoQuery` and
  `TestObjectLostWhileScaledToZeroGivesNoShortAnswer` delete and abandon the further copies before they damage the last one.
- `TestQueryNamesThePartitionWhoseUnreadableRecordAnOperatorCanGiveUp` declares each partition lost that the query names.
- `TestGrafanaRequests` checks the statistics of an unflushed line on new tenants, until one push has no copy.
- `TestTenantsAreIsolatedOnEveryEndpoint` checks the number of chunks only after the compaction.

**Other races.** `TestEveryMissingFileIsNoticed` removed a state file that the replica then saved again, so no loss remained to
be noticed. It now removes each new version. `TestPausedHolderIsSupersededAndExits` expected a flush from a node that need not
have received a record, and now waits for one. `TestCorruptWALIsRepairedFromPeers` needs unflushed records, but could outlast the
flush interval, which it now sets. Those two races were found by reading. The 300 pushes of `TestTailReportsWhatASlowClientMisses`
took more than the minute after which a node closes an unread tail, so it sends the same lines in 30 pushes.

**Unchanged.** `TestNodeRestartsWhileAnotherStaysDead` took 33 s of its 30 s once, with a mean of 300 ms for every `fsync` on
overloaded CPUs. Its limit stays.

**Cost.** None in the product.
