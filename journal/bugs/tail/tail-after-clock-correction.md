# A tail omitted every line after the time was corrected backward

An independent tester (a model), on the operator's tools, started `ringlog tail` while all clocks were an hour ahead, repaired them, and restarted the
tail's node. The command reconnected and printed none of 10 new lines, without a report.

**Cause.** The position lay in the future, so every new arrival counted as one from before it.

**Fix.** A tail whose position is after the clock closes and says why. A resume from such a position sends the entries that arrived after it on
the old time, and those of the last 10 minutes on the new one. The command keeps the last position instead of the highest.

**Test.** `TestFollowerContinuesAfterTheTimeIsCorrectedBackward`.

**Late resumes.** A position does not say when the correction happened, so lines were still omitted if the client reconnected more than 10 minutes after it, or
only when the time had passed its position again. The command now passes `position_age`, and the server judges the position by the time at which the
client received it (`TestLateResumeAfterABackwardCorrectionOmitsNoEntry`, `TestTailResumesWithTheAgeOfItsPosition`).

**Without `position_age`.** Nothing bounds the time since the correction, so a position in the future gets 400, where a resume had omitted all
but the last 10 minutes. Once the time has passed the position again, no fix is possible. The cluster then issues the same numbers a second time, so
a resume from before the correction is the same request as an ordinary one, even for a node that remembers the correction. After a correction of a day,
the node would have to refuse every such client for a day, or send it up to a day of lines again at each reconnection. The first test has that case as an expected failure.

**Cost.** A new parameter, without which even a prompt resume after a correction is refused. Such a resume also sends the lines of the old time whose arrivals the new time has repeated. If the client's own clock steps
forward by over a minute between two connections, it gets the lines of that step and of 10 more minutes.

**Replaced** by [one cursor and replicated records](../../decisions/tail-cursor.md).
