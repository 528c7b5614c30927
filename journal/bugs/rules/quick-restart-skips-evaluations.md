# A quick restart can skip the evaluations of a short interval (open)

**Found by** an independent tester (a model), on rules, with real processes.

**How it showed.** A group had `interval: 1s`, and its evaluator was stopped and started again in under 3 s. In 11 of 84 restarts, Alertmanager never got the two alerts
of the downtime as firing. It showed with SIGKILL and with SIGTERM, and in 1 of 4 runs of the release b4d8a7ee. In two other runs the samples of those seconds were missing too.
Three runs with a downtime of 15 s lost nothing. docs/rules.md promises the missed evaluations of the last 30 s, and their alerts.

**Cause**, by reading the code. `replaceRunner` sets `needsCatchUp` only at a takeover, so a restarted node never catches up. If no poll of the successor falls into the downtime,
no node performs those evaluations. If the successor starts just as the node returns, it sends the alerts only as resolved, probably because `isUnsent` leaves them to the node
that has sent a later state. A restarted node performs the latest due evaluation, so only intervals that are shorter than the restart should be affected.

**No fix yet.** None was attempted: the bug was found too late for a tested change. A lead is to catch up after a start too, if the fetched copy is the node's own and under 30 s old.

**Test.** `TestQuickRestartOfTheEvaluatorSendsTheAlertsOfItsDowntime` tries restart times until an alert is missing, and is expected to fail.
