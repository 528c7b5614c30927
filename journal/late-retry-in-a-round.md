# A resumed tail omits a retry that a round has dropped as a copy

**Found by** the author of the tail's rules (a model), by reading, and shown by a test.

**Symptom.** A push failed, and its retry succeeded over a minute later, while a tail was disconnected or paused. The tail then neither sent nor reported the lines.

**Cause.** A tail selects entries by their last arrival. A round or a compaction drops an entry that a checked object has, without rewriting that
object. If the failed attempt became visible late and was published first, only its arrival remained, which the tail's position had passed.

**Failed attempt.** `231ce69` kept such a copy in the unchecked objects that hold earlier copies (T11), if it arrived, and the checked object was
written, over 45 s after the stored arrival. Queries stayed exact. An independent tester (a model), on that fix, found two new bugs that need no fault:
each second import added a copy that no background pass removed, so `/index/stats` gave 80,000 and 120,000 for 40,000 entries, and one
`admin compact` left 1.95 copies. The fix was undone, since the old bug needs a rare fault and a disconnected tail.

**Lead.** Keep the copy only for as long as a tail can resume before it, or merge it in the background.

**Test.** `TestFollowerFindsARetryWhoseFailedAttemptIsInACheckedObject`, an expected failure.
