# A resumed tail omitted a retry that a round had dropped as a copy

**Found by** the author of the tail's rules (a model), by reading, and shown by a test.

**Symptom.** A push failed, and its retry succeeded over a minute later, while a tail was disconnected or paused. The tail then neither sent nor reported the lines.

**Cause.** A tail selects entries by their last arrival. A round or a compaction drops an entry that a checked object has, without rewriting that
object. If the failed attempt became visible late and was published first, only its arrival remained, which the tail's position had passed.

**Fix.** The probe keeps such a copy, in the unchecked objects that already hold earlier copies (T11). It does so only if the copy arrived, and the
checked object was written, over 45 s after the stored arrival. Otherwise the stored copy was visible before a position could pass it, or the retry was
acknowledged by then. Queries count the entry once, and `admin compact` merges the two.

**Tests.** `TestFollowerFindsARetryWhoseFailedAttemptIsInACheckedObject`, `TestOnlyALateRetryOfACopyThatWasStoredLateIsKept`.

**Cost.** Those resends are stored twice until they expire or `admin compact` runs, and counts probe them. That includes a second import of lines that are already compacted.
