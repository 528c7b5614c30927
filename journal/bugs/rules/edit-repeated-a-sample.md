# An edit sent a second value for a timestamp

**Found by** an independent tester (a model), by reading. The simulated cluster showed it.

**Cause.** An edit repeats the last evaluation, so that its alerts and errors show at once. That included the samples.

**Fix.** A recording rule that has queued its samples of that time only runs its query. A new rule still sends them.

**Takeovers** still repeat samples, as docs/rules.md now says. A successor cannot know which requests of a failed node have arrived, and omitting them would leave gaps.
The values differ only if lines have arrived late, or after an edit.

**Cost.** None.

**Tests.** `TestEditSendsNoSecondSampleForATimestamp`, which failed without the fix.
