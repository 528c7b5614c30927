# A later commit lowered the recorded cutoff of an expiry

**Found by** a review of the code (a model); not reproduced on processes. Late copies between the two cutoffs would return with a longer retention.

**Cause.** Each expiry replaced the record, also if its pass had an earlier cutoff.

**Fix.** The higher cutoff stays, unless the settings have changed or the clocks have gone back: its range may then have unexpired entries.

**Cost.** None. A change of the settings between the two commits still lets the cutoff fall.

**Test.** `TestLaterCommitLowersACutoffOnlyAfterAChangeOfTheSettingsOrTheClock`.
