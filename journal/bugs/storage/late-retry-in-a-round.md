# A resumed tail omitted a retry that a round had dropped as a copy

**Found by** the author of the tail's rules (a model), by reading, and shown by a test.

**Symptom.** A push failed, and its retry succeeded over a minute later, while a tail was disconnected or paused. The tail then neither sent nor reported the lines.

**Cause.** A tail selects entries by their last arrival. A round or a compaction drops an entry that a checked object has, without rewriting that
object. If the failed attempt became visible late and was published first, only its arrival remained, which the tail's position had passed.

**Fix.** Such a copy is kept, in the unchecked objects that hold earlier copies (T11), if it arrived over 45 s after the stored one. It is still dropped
if the stored one was published within 45 s of its arrival, since no position can have passed that unread. The next background compaction merges these
objects with the checked ones, which keeps both arrivals in one entry. It first splits a joined object, and checks its blocks.

**First attempt.** `231ce69` only kept the copies. An independent tester (a model), on that fix, found that each second import then added a copy for good,
and that one `admin compact` left 1.95 copies, because the copies of a split object were checked before its blocks. It was undone until the merge existed.

**Tests.** `TestFollowerFindsARetryWhoseFailedAttemptIsInACheckedObject`, `TestCompactionKeepsTheArrivalOfALateResendAndRewritesNoHolder`
 and `TestRoundDropsALateResendOfEntriesThatWerePublishedOnTime`.

**Cost.** Such a resend is stored twice until the next compaction pass, which encodes the objects with its copies again. So does an
earlier copy (T11), which only `admin compact` merged before. After a late second import of 2 to 4 million lines, an independent tester (a model) measured
that compaction wrote 7 to 15 times the imported lines, and ended within 206 s. The likely cause is that a merge fits few objects, so that
a checked object is rewritten several times. A manifest's object has a new optional field.
