# A large query can wait for blocked flushes (partly fixed)

**Found by** an independent tester (a model), on the fixes for equal timestamps.

**How it showed.** In a bucket outage, one of several concurrent exports stalled for 60 s on an idle node, in 2 of 5 runs.

**Cause.** It waited for memory while three flushes were blocked in their PUT. Flushes borrow from the shared pool, which a large
result needs too. A package test shows that wait; that it is the one of those runs is an inference.

A query that restarts for memory asked for four times its size, so from about 3% of `--memory-limit` it needed what flushes held.

**Fix.** That headroom ends at what flushes can never borrow, if the result fits there: 7% of `--memory-limit`.

**Cost.** While memory is short, a query that grows beyond that size can restart once more.

**What remains (open).** A larger result needs the memory that the flushes really use. Flushes that never borrow would free it, but
would lower the throughput of ingestion, and that was not tried.

**Tests.** `TestRestartDoesNotWaitForBlockedFlushes`. `TestRestartOfTheLargestResultsDoesNotWaitForBlockedFlushes` is expected to fail.
The tester's exports stalled neither with nor without the fix in one later run of each, so only the package test shows its effect.
