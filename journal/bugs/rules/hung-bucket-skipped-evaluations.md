# A hung bucket made a group skip evaluations

**Found by** an independent tester (a model), on access control and rules.

**How it showed.** Of 50 alerts that needed no bucket, as few as 32 were sent.

**Cause.** An evaluation waited 5 s for its write, and the gap then caused a read.

**Fix.** A worker writes. An evaluation waits for a read only while the bucket answers, and performs what it has missed.

**Tests.** `TestThreeRulersAgreeWithAnIdealEvaluator`.
