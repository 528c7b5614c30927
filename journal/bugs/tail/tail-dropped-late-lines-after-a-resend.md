# A tail reported new late lines as dropped beside a slow disk

**Found by** an independent tester (a model), on an attempt to fix the [repetition of a divided retry](tail-repeated-a-divided-retry.md). No release has that code.

**Symptom.** Each sync of one node took 500 ms. A push resent 50 lines among 150 new ones, and 130,000 lines followed. The tail then reported 50 new lines
within that push's timestamps as dropped, although every replica had the push.

**Cause.** The tail looked up each push that only one replica had listed, and compared the stored lines with the digest of those that it had sent. That digest
lacks the resent lines, and the difference counted as a loss. Also, the time range of such pushes that the log had evicted counted as lost for the rest
of the tail, even after their flush.

**Fix.** The attempt is undone.

**Tests.** `TestFollowerSendsALateEntryWithinARebatchedResendOfASingleReplica` and `TestFollowerSendsALateEntryWithinAnEvictedPushOfASingleReplica`.

**Cost.** The repetition of a divided retry is a known issue again.
