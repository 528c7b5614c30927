# A tail repeated a retry whose first attempt the store had lost

**Found by** the author of the tail's rules (a model), by reading, and shown by a test.

**Symptom.** A tail sent the lines of a failed attempt, whose only replica then stopped. After 105,000 further lines, the retry was divided differently among the
partitions, and the tail sent its lines again.

**Cause.** The history had evicted the lines, no digest of a part matched, and the store had no copy with the first arrival.

**Fix.** A tail keeps a second history of 52,500 lines, only for records that a single replica had listed. Lines that two replicas listed do not evict them.

**Test.** `TestFollowerOmitsADividedRetryOfAnAttemptThatTheStoreHasLost`.

**Limit.** The repetition remains if that many further lines were also listed by a single replica, as while another one lags. The test has that case as an
expected failure. Reporting every line in the time range of such a record would instead drop new late lines without any fault.

**Failed attempt.** The log of pushes marked each such record until its flush, and a late line within a marked push was sent only if a query found that
push again. That replaced the repetition by a report. But one slow disk marks most records, so tails [stalled](tail-stalled-by-a-slow-replica.md) and
[dropped new lines](tail-dropped-late-lines-after-a-resend.md). The repetition also needs a lost replica, so the attempt was undone.

**Cost.** Up to 1.3 MB for a tail.

**Replaced** by [one cursor and replicated records](../../decisions/tail-cursor.md).
