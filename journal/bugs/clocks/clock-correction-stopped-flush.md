# Records were not flushed after a clock correction

**Found by** an independent tester (a model), on clocks.

**How it showed.** All nodes were an hour ahead, accepted a line without a timestamp, and were then corrected. Its record, which
also had a line with a right timestamp, was not flushed in 45 s with `--flush-interval 10s`.

**Cause.** A record waits until its newest timestamp has passed, so that searches during a bucket outage need no bucket. A push
may be 10 minutes ahead, but the wait had no bound of its own, and lasted as long as the clock's step.

**Fix.** A record does not wait for a timestamp that is over 11 minutes ahead, and never waits for more than 11 minutes of
monotonic time.

**Test.** `TestFlushWaitsOnlyForTimestampsThatAPushMayHave` in `internal/replica`.

**Cost.** Until such a timestamp has passed, that tenant's searches of recent data need the bucket.
