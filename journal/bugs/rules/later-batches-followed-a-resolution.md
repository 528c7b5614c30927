# A replaced evaluator sent the later batches of an old state

**Found by** the developers (models), while they examined [repeated alerts of two evaluators](two-evaluators-lack-a-delivery-record.md). It is no regression.

**How it showed.** A group had 600 alerts, which take three requests. The evaluator was paused for 9 s while it awaited the first response, and its successor resolved
the alerts. The evaluator then sent 344 of them as firing, in 2 of 2 runs on real processes.

**Cause.** A delivery confirmed its state only before its first request, and each request may take 10 s.

**Fix.** It confirms the state again before a request that begins over 3 s after the last confirmation, and is aborted if another node has stored alerts since.
The delivery after an aborted one is not aborted, since two evaluators would otherwise keep each other from reaching the last batch of a slow receiver.

**Cost.** Up to one GET and one request for copies in each 3 s of a long delivery. An alert of an unsent batch that ends before the takeover now arrives only as resolved, as
[if the evaluator had crashed](takeover-omits-an-undelivered-alert.md): those 344 did so, in 2 of 2 runs.

**Limit.** A pause between the confirmation and the arrival of a request cannot be excluded. The sender has no step between its last check and the arrival, and the request may
wait in a socket or a proxy for any time. Only the receiver could refuse it, and Alertmanager has no conditional write.

**Tests.** `TestEvaluatorThatIsPausedBetweenBatchesRepeatsNoResolvedAlert` failed without the fix. `TestSlowAlertmanagerReceivesEachBatchOnce` passes with and without it.
