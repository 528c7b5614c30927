# A slow group sent alerts that had already expired

**Found by** an independent tester (a model), on clients.

**How it showed.** With queries of over 4 minutes, a firing alert was never active in Alertmanager.

**Cause.** `endsAt` followed from the scheduled time of the evaluation.

**Fix.** It follows from the time of the send, and resends do not wait for evaluations.

**Tests.** `TestAlertOfAVerySlowGroupHasNotExpired`.
