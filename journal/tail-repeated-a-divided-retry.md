# A tail repeated a retry whose first attempt the store had lost

**Found by** the author of the tail's rules (a model), by reading, and shown by a test.

**Symptom.** A tail sent the lines of a failed attempt, whose only replica then stopped. After 105,000 further lines, the retry was divided differently among the
partitions, and the tail sent its lines again.

**Cause.** The history had evicted the lines, no digest of a part matched, and the store had no copy with the first arrival.

**Fix.** A tail keeps a second history of 52,500 lines, only for records that a single replica had listed. Lines that two replicas listed do not evict them.

That alone left the repetition if as many further lines were also listed by a single replica, as while another one lags. So the log of pushes marks
such a record until a level-0 object has it. An entry within a marked push that both histories have evicted is sent only if the store still has that
push, with the same digest and without the entry. Otherwise it is reported. The log keeps 4,096 marked pushes beyond its eviction, and one time range for older ones.

**Tests.** `TestFollowerOmitsADividedRetryOfAnAttemptThatTheStoreHasLost` and `TestFollowerDoubtsOnlyTheEntriesWithinALostAttempt`.

**Cost.** Up to 1.3 MB for a tail, and one query for each marked push that contains a late line. Beyond both histories, the retry is
[reported although it was sent](tail-reported-a-sent-line.md), and so is a new line within the timestamps of a lost attempt.
