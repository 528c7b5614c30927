# A forward step of the clocks discarded the right time

**Found by** an independent tester (a model), on the fixes of clocks and settings.

**How it showed.** The clocks of all three nodes stepped 40 days ahead. Until the store answered again, queries gave 200 without
lines and current pushes got 400. `7bdbd10` did not do that.

**Cause.** The [fix for suspensions](clock-after-suspension.md) omitted the readings from before a forward step from the vote, and
so also from the range of times that keeps a line.

**Fix.** An omitted reading has no vote, but extends that range.

**Tests.** `TestReadingsFromBeforeAForwardStepKeepLines`.

**Cost.** After a suspension, lines expire later by its duration until each clock has answered.
