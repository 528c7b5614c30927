# A paused erasure removed the rules of the next owner

**Found by** an independent tester (a model), on deletion.

**How it showed.** A group that got 202 after `tenant resume` was gone once the paused node continued.

**Cause.** The erasure checked the state once, and retried its conditional PUT on whatever the document held.

**Fix.** Each attempt reads the state from the bucket after the document. So does each deletion of stored alerts.

**Tests.** `TestPausedErasureKeepsTheRulesAndAlertsOfTheNextOwner`.
