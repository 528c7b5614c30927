# A resume from a tail's first minute omits a retry (open)

**Found by** an independent tester (a model), on the fix in [late-retry-in-a-round.md](late-retry-in-a-round.md). The last release has it too.

**Symptom.** A push fails on an isolated node. A tail opens, and disconnects in its first minute. The failed attempt appears and is compacted, and
then its acknowledged retry. The resumed tail neither sends nor reports the lines. A query has them.

**Cause.** A probe drops a retry and its arrival if the two attempts, or the first and its publication, are within 45 s. That relies on a position
that lags by a minute. In its first minute, a tail's position is the time at which it opened, so it has already passed the failed attempt.

**Not fixed.** No change of the code was tried. These were considered:

| Change | Objection |
| --- | --- |
| Let the position lag from the start | A resume then sends all lines of the minute before the tail opened, whatever `start` and `limit` say. |
| Resume with `opened_at` in the first minute | It sends only `limit` of the lines. |
| Keep every retry until a merge | Each resend is stored twice, and makes compaction rewrite objects. |
| Pass the opening time and the oldest earlier entry with the position | This should work, but needs a new parameter of the API, and there was no time to test it. |

**Test.** `TestResumeFromTheFirstMinuteFindsARetryOfAnAttemptFromBeforeTheTail` is expected to fail.
