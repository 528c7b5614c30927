# The test of a rolled-back disk waited for the wrong event

**Found by** CI, in one of about ten runs.

**How it showed.** `TestT6RolledBackDiskIsNotComplete/position` timed out while it waited for the disk to count as incomplete.
3,000 repetitions under CPU starvation, slow `fsync` and a narrow port range did not repeat it. Delaying the summaries from rank 0
to rank 1 by 1.5 s gave the same failure at once.

**Cause.** The test took rank 1's notice as proof that rank 1 had seen rank 0's WAL position. Rank 1 can also get the notice from
rank 2. No node then has evidence of the rollback, which is the known issue of a snapshot from just before a crash. Reading the
test showed two more races. The position could reach the bucket and be a second kind of evidence. And all test clusters had the
same node IDs and no cluster ID, so a call for a stopped node could reach another test's node on the reused port.

**Fix.** The test waits until rank 1 has saved the position, and clears the position in the bucket. Each test has its own cluster
ID (`transporttest.GetClusterID`).

**Tests.** The new test passes with the delay, and fails without the call of `detectRollback`.
