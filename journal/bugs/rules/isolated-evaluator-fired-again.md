# A cut-off evaluator fired resolved alerts again

**Found by** an independent tester (a model), on access control and rules.

**How it showed.** Its queries failed, and it sent the alerts that it had read before them.

**Cause.** Nothing checked that the node was still current when it sent.

**Fix.** Each send follows `checkCurrent`. A state that is not the result of the latest due evaluation is compared with the stored alerts
first. That alone failed the seeded test: resends fall on the schedule, so they coincided with the successor's evaluation. Such a state now
waits for up to 5 s after a due time.

**Cost.** A node without both its peers and the bucket sends nothing. A pause just before a request can still give one old send.

**Tests.** `TestEvaluatorWithFailedQueriesSendsNoAlertThatItsSuccessorHasResolved`, `TestThreeRulersAgreeWithAnIdealEvaluator`.
