# A large query waited for blocked flushes

**Found by** an independent tester (a model), on the fixes for equal timestamps.

**How it showed.** In a bucket outage, one of several concurrent exports stalled for 60 s on an idle node, in 2 of 5 runs.

**Cause.** It waited for memory while three flushes were blocked in their PUT. Flushes borrow from the shared pool, which a large
result needs too. A package test shows that wait; that it is the one of those runs is an inference.

A query that restarts for memory asked for four times its size, so from about 3% of `--memory-limit` it needed what flushes held.

**Fix.** That headroom ends at what flushes can never borrow, if the result fits there: 7% of `--memory-limit`.

**Cost.** While memory is short, a query that grows beyond that size can restart once more.

**Second fix.** A larger result still needed what the flushes had borrowed. Results now overcommit that amount from the unused reserves of
other classes, within the budget. Meanwhile less overcommit remains for isolating other tenants: at least 17.5% of the budget instead of 30%.

**Tests.** `TestRestartDoesNotWaitForBlockedFlushes` and `TestRestartOfTheLargestResultsDoesNotWaitForBlockedFlushes`.
The tester's exports stalled neither with nor without the fix in one later run of each, so only the package test shows its effect.
