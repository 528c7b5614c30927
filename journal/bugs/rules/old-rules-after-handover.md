# An evaluator without the bucket ran old rules

**Found by** an independent tester (a model), on access control and rules.

**How it showed.** It sent deleted alerts, and samples of an edited rule, for the whole fault.

**Cause.** It kept sending after its handover, unless a query had failed.

**Fix.** After a handover it stores and sends nothing. It reads the rules before it sends again.

**Tests.** `TestNodeWithoutTheBucketHandsOverToOneWithIt`, `TestThreeRulersAgreeWithAnIdealEvaluator`.
