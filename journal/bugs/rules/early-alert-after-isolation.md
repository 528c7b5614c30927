# An alert fired before its `for` after an isolation of the evaluator

**Found by** the developers (models), in repeated runs of `TestThreeRulersAgreeWithAnIdealEvaluator`.

**How it showed.** Seed 0 failed in about 1 of 200 runs. The evaluator lost its peers and the bucket for 21 s. Ten seconds after its return, it sent an alert that the ideal evaluator does not fire.

**Cause.** A group whose last two evaluations exceed its interval skips evaluations, and counts the skipped time toward `for`, since it could otherwise never fire. Here one of
the two had failed slowly, and the other had succeeded at a retry just after the isolation. The series was absent at the skipped time.

**Fix.** Skipped time counts only after two successes of the rule in a row.

**Test.** `TestEvaluationThatIsSkippedAfterASlowFailureDoesNotCountTowardFor`, which failed without the fix. Seed 0 then passed 1,200 of 1,200 runs.
