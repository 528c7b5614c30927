# An edit sent a second value for a timestamp

**Found by** an independent tester (a model), by reading. The simulated cluster showed it.

**Cause.** An edit repeats the last evaluation, so that its alerts and errors show at once. That included the samples.

**Fix.** A recording rule that has queued its samples of that time only runs its query. A new rule still sends them, as does [one that had no series](corrected-rule-sent-no-sample.md).

**Takeovers** still repeat samples, as docs/rules.md now says. A successor cannot know which requests of a failed node have arrived, and omitting them would leave gaps.
The values differ only if lines have arrived late, or after an edit.

A later tester showed that the repeated sample can be up to an interval old, since a successor repeats the latest evaluation.

**Cost.** An edit that changes the series of a rule takes effect in its next evaluation.

**Tests.** `TestEditSendsNoSecondSampleForATimestamp`, which failed without the fix.
