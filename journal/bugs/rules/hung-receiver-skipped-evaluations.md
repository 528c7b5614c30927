# A hung receiver made a group skip evaluations

**Found by** an independent tester (a model), on assumptions about outside services.

**How it showed.** A healthy Alertmanager got 6 of 12 alerts.

**Cause.** An evaluation waited for its deliveries.

**Fix.** It only publishes its result. A worker for each receiver sends the latest alerts, or a bounded queue of samples.

**Cost.** Up to 1/32 of the memory budget for samples.

**Tests.** `TestThreeRulersAgreeWithAnIdealEvaluator`, `TestQueuedSamplesStayWithinTheLimit`.
