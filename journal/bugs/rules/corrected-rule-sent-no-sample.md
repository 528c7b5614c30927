# A corrected recording rule sent nothing until its next evaluation

**Found by** an independent tester (a model), on the fix of [repeated samples](edit-repeated-a-sample.md). It was a regression.

**How it showed.** A rule with `interval: 1h` and a misspelled selector was corrected. It was healthy, and sent no sample.

**Cause.** A rule counted as recorded even if it had no series.

**Fix.** It counts only if it has queued samples.

**Tests.** `TestCorrectedRecordingRuleWithoutEarlierSeriesSendsItsSampleAtOnce`, which failed without the fix.
