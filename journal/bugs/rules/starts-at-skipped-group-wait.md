# `startsAt` made Alertmanager skip `group_wait`

**Found by** an independent tester (a model), on assumptions about outside services.

**How it showed.** It notified of an inhibited alert.

**Cause.** `startsAt` was the start of the pending state.

**Fix.** It is the first evaluation after `for`.

**Tests.** `TestAlertFiresWithoutTheBucketAndSurvivesFailedQueries`, `TestThreeRulersAgreeWithAnIdealEvaluator`.
