# A takeover lost a resolution that was stored but not sent

**Found by** the developers (models), with the seeded test of three rulers under crashes and a slow bucket.

**How it showed.** If the evaluator failed between storing the end of an alert and sending it, Alertmanager kept the alert until it expired after 4 minutes.
A slow bucket or receiver makes that time last for seconds.

**Cause.** Neither the stored alerts nor a copy had the resolutions.

**Fix.** A copy has them, and a takeover also resolves each alert of a copy that the later stored alerts lack.

**Cost.** A copy is larger, and a successor repeats resolutions that were already sent. It needs cluster version 2 and a copy that fits.

**Test.** `TestTakeoverSendsAResolutionThatTheFailedNodeHasOnlyStored`.

**A regression.** An independent tester (a model) showed that a successor then resolved an alert that had ended in one group, but fired with equal labels in another, which had
not published yet. Copies now omit such resolutions (`TestTakeoverDoesNotResolveAnAlertThatFiresInAnotherGroup`, which failed in 4 of 10 runs without the fix, and in 0 of 40 with it).
