# `ringlog tail` with blocked output omitted lines after a clock correction

**Found by** an independent tester (a model), on the fix of late resumes in [tail-after-clock-correction.md](tail-after-clock-correction.md).

**Symptom.** The command's output was blocked, as by `| less`, while the cluster's time was corrected backward by 80 s. When the output was read 100 s later,
the command reconnected, and omitted 5 new lines without a report.

**Cause.** A frame from before the correction had waited in the socket. The client counted the age of its position from when it decoded the frame,
so the server saw no sign of a correction.

**Fix.** A position advances no faster than the time. The client keeps the position of the connection that it read with the least delay, and adds
the further delay of a later one to `position_age`.

**Test.** `TestAgeOfAPositionIncludesItsTimeInTheSocket`.

**Cost.** If the cluster's time falls behind the client's monotonic clock by over a minute during one connection, the next one reads 10 more minutes.

**The first minute.** A second tester (a model) showed the omission for a correction of 40 s just after the tail opened. The server repeats the opening
position for a minute, and the client took each repetition for a new position, so its age was up to a minute too low. That position now keeps the
time of the first handshake (`TestAgeOfTheOpeningPositionIncludesTheTimeOfABlockedOutput`). After any correction of over a second in
that minute, a reconnection within it also reads 10 more minutes.

**Replaced** by [one cursor and replicated records](../../decisions/tail-cursor.md).
