# An alert that fired only during a takeover was sent only as resolved

**Found by** an independent tester (a model), on the fixes of the ruler.

**How it showed.** With a paused evaluator, Alertmanager notified of 8 or 9 of 10 short alerts.

**Cause.** A sender has only the latest state, in which such an alert is a resolution.

**Fix.** A sender first sends it as firing, and the resolution a second later. It does so only if this node has stored the alert's end,
and the alert began after the last state that another node stored, or sent before a handover.

**Cost.** That second delays the group's next notification. Without the bucket, [the copy of the other node](takeover-needed-the-bucket.md) decides.

**Tests.** `TestAlertThatFiresOnlyDuringATakeoverIsSentOnceAsFiring`, `TestTakeoverPerformsTheMissedEvaluations`.
