# An alert can fire before its `for` after an isolation of the evaluator (open)

**Found by** the developers (models), in repeated runs of `TestThreeRulersAgreeWithAnIdealEvaluator`.

**How it shows.** Seed 0 fails in about 1 of 200 runs: 3 of 558, and 3 of 602 before the waits of a delivery were bounded. The evaluator loses its peers and
the bucket for 21 s. Ten seconds after its return, an alert is sent that the ideal evaluator does not fire.

**Cause.** Unknown. The seed does not fix the jitter of retries or the order of goroutines, so no test shows it reliably yet.
