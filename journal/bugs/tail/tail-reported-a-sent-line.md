# A tail reports a line that it has sent, if it is resent much later

**Found by** the author of the tail's rules (a model), with the model test. It is a decided limit.

**Symptom.** A push is resent after 57,000 further pushes. The tail has sent its lines, and now reports them as dropped.

**Cause.** The tail has evicted the lines and the digest of their push. The store shows an earlier copy, but that may be an acknowledged attempt, which the tail
has sent, or a failed one that appeared late, which it has not. A tail's memory is bounded, so for enough pushes it has the same state in both cases.

| Option | Why not |
| --- | --- |
| Omit the lines | Tried. It passes the test, but the retry of a failed attempt is then omitted silently, as `TestFollowerReportsARetryWhoseFailedAttemptAppearsAfterManyPushes` showed. |
| Send them | A resend would be sent twice. |
| Keep one digest of all evicted pushes, and compare it with the store | Each such resend would read everything that the tail has sent. |

**Test.** `TestFollowerReportsASentEntryThatIsResentAfterManyPushes` asserts the report.
