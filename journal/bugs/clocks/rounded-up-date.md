# A store that rounds `Date` up counted as a wrong clock

**Found by** an independent tester (a model), on assumptions about outside services.

**How it showed.** `RinglogClockWrong` fired permanently.

**Cause.** A reading assumed that the header is rounded down.

**Fix.** A reading covers a second on either side of the header.

**Tests.** `TestClockReadingIncludesTheTimeOfAStoreThatRoundsUp`.

**Cost.** A node with a wrong clock and no peers knows the time to 1 s, and an error below 1.5 s may go unreported.
