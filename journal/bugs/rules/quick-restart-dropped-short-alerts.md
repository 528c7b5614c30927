# A quick restart of the evaluator dropped short alerts

**Found by** an independent tester (a model), on rules. It was a regression since `b4d8a7ee`.

**How it showed.** The evaluator was down for 1.5 s. Its successor performed the missed evaluations, but sent their alerts only as resolved.

**Cause.** A starting node declined its tenants with the same answer as a node without the bucket, which has sent its alerts until then. The successor therefore replayed none.

**Fix.** A node that does not evaluate yet answers with an error, which every release treats as a refusal.

**Limit.** A starting node of the previous release still gives the old answer.

**Tests.** `TestTakeoverFromAStartingNodeSendsTheAlertsOfTheMissedEvaluations`, which failed without the fix.
