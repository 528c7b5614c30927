# A returning evaluator stored its alerts seconds before it sent them

**Found by** a developer (a model), by repeating `TestEvaluatorThatRegainsTheBucketAtClusterVersion1RepeatsNoResolvedAlert`. One of its timings failed in 15 of 871 runs: an alert fired again after its resolution.

**Cause.** While the node had handed its tenant over, its sender backed off for up to 8 s. It was still waiting when the node evaluated and stored again. The successor sent and resolved an alert
meanwhile, which this node then replayed.

**Fix.** A new state ends the backoff of a worker that had found its node not evaluating. The backoff after a receiver's failure is unchanged. That timing then passed 916 of 916 runs.

**Cost.** While a node is not evaluating, its workers check that once for each new state.

**Test.** `TestNewStateEndsOnlyTheBackoffOfANodeThatWasNotEvaluating`, which failed without the fix.
