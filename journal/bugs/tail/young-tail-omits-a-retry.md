# A resume from a tail's first minute omitted a retry

**Found by** an independent tester (a model), on the fix in [late-retry-in-a-round.md](../storage/late-retry-in-a-round.md). The last release has it too.

**Symptom.** A push fails on an isolated node. A tail opens, and disconnects in its first minute. The failed attempt appears and is compacted, and
then its acknowledged retry. The resumed tail neither sends nor reports the lines. A query has them.

**Cause.** A probe drops a retry and its arrival if the two attempts, or the first and its publication, are within 45 s. That relies on a position
that lags by a minute. In its first minute, a tail's position is the time at which it opened, so it has already passed the failed attempt.

**Fix.** A frame with the opening position has `history_end`, the timestamp up to which earlier entries are left out. A resume that passes it, as
`ringlog tail` does, selects what the first connection selected: also the arrivals of the preceding minute with later timestamps. So does one with `opened_at`.

**Tests.** `TestResumeFromTheFirstMinuteFindsARetryOfAnAttemptFromBeforeTheTail`, `TestReopenedFollowerFindsARetryOfAnAttemptFromBeforeTheTail`
and `TestResumeFromTheFirstMinuteSendsNoEntryBeyondTheLimit`.

**Cost.** A new field and parameter. Such a resume reads a minute more, and repeats the earlier entries of that minute, which `identities` reveal.

**Open without `history_end`.** The first test has this case as an expected failure. After the probe, the store is the same as if the attempt had been
visible before the tail opened. So a fix must change the probe, or send entries that precede the tail:

| Change | Result |
| --- | --- |
| Keep every retry until a merge | Tried, and it passes the test. But with 2,000,000 lines of which 5% were resent, compaction wrote 6.0 times the lines instead of 1.0 times (one run each). Resends are plain use. |
| Let the position lag from the start | Every early reconnection would send all lines of the minute before the tail opened, whatever `start` and `limit` say. |

**Replaced** by [one cursor and replicated records](../../decisions/tail-cursor.md).
