# A large query can wait for blocked flushes (open)

**Found by** an independent tester (a model), on the fixes for equal timestamps.

**How it showed.** In a bucket outage, one of several concurrent exports stalled for 60 s on an idle node, in 2 of 5 runs.

**Cause.** It waited for memory while three flushes were blocked in their PUT. Flushes borrow from the shared pool, which a large
result needs too. A package test shows that wait; that it is the one of those runs is an inference.

**Fix.** None was tried.

**Tests.** `TestRestartDoesNotWaitForBlockedFlushes` is expected to fail.
