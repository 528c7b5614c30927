# A paused expiry deleted lines under a retention that no longer applied

**Found by** an independent tester (a model), on the storage path.

**Symptom.** An operator shortened a retention, and the node that was about to commit the expiry was paused. The operator
restored the retention, and a client imported the old lines again. The node resumed, and the count fell from 5,000 to 0.

**Cause.** The retention was read once, before the commit's retry loop, which applied the removal to any later root.
Nothing tied a conditional PUT in flight to the settings either.

**Fix.** Each attempt reads the retention after the root (`Change.CheckPrecondition`). A change of the settings that lengthens
a retention then gives each affected root a new version (`FenceCommits`), so a PUT in flight fails, and its retry is refused.
If the fence fails, the change returns 503; see [pending-fence.md](../../decisions/pending-fence.md).

**Tests.** `TestPausedExpiryDoesNotCommitUnderALongerRetention`, `TestLengtheningFencesExpiriesUntilThatSucceeds`.

**Cost.** A lengthening lists the tenants, and makes two GETs and two PUTs for each affected one.
