# A node that was cut off used old rules for a minute

**Found by** the project's own documents, and the seeded test of three rulers.

**How it showed.** After a pause or a partition during an edit, the old rules ran until the next listing.

**Cause.** An announcement was sent once.

**Fix.** It is repeated until it arrives. A node also reads the rules after a failed query or a delay.

**Cost.** Two GETs for each evaluation of a tenant whose queries fail.

**Tests.** `TestEditDuringAShortPartitionAppliesAfterIt`, `TestThreeRulersAgreeWithAnIdealEvaluator`.
