# A longer retention returns a copy of expired lines that arrived before it (open)

**Found by** an independent tester (a model), reviewing a fix. A removed node returned, or `admin rebuild` listed replaced objects, between an
expiry and a longer retention. The expired lines were visible again.

**Cause.** The copy is a stored entry, so the deletion of the expiry ends before it.

**Not fixed.** Neither timestamp nor arrival distinguishes the copy from a line that no expiry has reached, and deleting that would lose
data. A fix needs a stored record of which entries were removed. The returned lines are within the new retention.

**Test.** `TestCopyOfExpiredLinesThatPrecedesALongerRetentionStaysHidden`, expected to fail.
