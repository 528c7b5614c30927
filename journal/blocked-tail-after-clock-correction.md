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

**Open.** A second tester showed the omission for a correction in the tail's first minute. `setBase` subtracts `positionLag` from the opening
position, so its age is up to a minute too low. The untried fix keeps the dial's `receiptTime` for that position. The expected failure is
`TestAgeOfTheOpeningPositionIncludesTheTimeOfABlockedOutput`.
