# A clock that was 0.9 s wrong stayed uncorrected

**Found by** an independent tester (a model), on histories.

**How it showed.** After 4 of 12 steps of 0.9 s, the node kept its time, and its offset metric was 0. Its queries without `end` omitted lines that were acknowledged 0.55 s earlier.

**Cause.** The middle of the store's coarse reading was a candidate of the vote. Between the wrong clock and the others, it agreed with both and got every vote.

**Fix.** The store's reading is a candidate only if no node agrees with it. Otherwise it only supports the nodes' times.

**Cost.** While such an error lasts, the vote is not unanimous, so the node reads the store's clock every 2 s. Of two nodes that differ by under about 1.5 s, the store still cannot always tell the wrong one.
An independent tester (a model) showed the same for three nodes with errors of -0.7, -0.3 and 0 s, or of 0.9, -0.9 and 0 s: the slow clock stays uncorrected, as before this fix. No fix was tried.

**Test.** `TestErrorBelowOneSecondIsCorrectedAtEachPhaseOfTheBucketsReading`.
