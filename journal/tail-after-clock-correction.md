# A tail omitted every line after the time was corrected backward

An independent tester (a model), on the operator's tools, started `ringlog tail` while all clocks were an hour ahead, repaired them, and restarted the
tail's node. The command reconnected and printed none of 10 new lines, without a report.

**Cause.** The position lay in the future, so every new arrival counted as one from before it.

**Fix.** A tail whose position is after the clock closes and says why. A resume from such a position sends the entries that arrived after it on
the old time, and those of the last 10 minutes on the new one. The command keeps the last position instead of the highest.

**Test.** `TestFollowerContinuesAfterTheTimeIsCorrectedBackward`.

**Limit.** A position does not say when the correction happened. Lines are still omitted if the client reconnects more than 10 minutes after a backward
correction of over a minute, or only when the time has passed its position again.
