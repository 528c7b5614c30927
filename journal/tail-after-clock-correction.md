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

**Limit.** Another client must pass it too. Once the time has passed the position again, the request and the stored arrivals are the same with and without
a correction, and the nodes keep no record of one. The first test has that case as an expected failure.

**Cost.** A new parameter. Such a resume also sends the lines of the old time whose arrivals the new time has repeated. If the client's own clock steps
forward by over a minute between two connections, it gets the lines of that step and of 10 more minutes.
