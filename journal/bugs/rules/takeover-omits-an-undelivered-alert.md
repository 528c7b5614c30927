# A takeover omits an alert that its predecessor did not deliver (partly fixed)

**Found by** an independent tester (a model), on rules. It is no regression.

**How it showed.** Alertmanager answers 503 for 4 s, an alert begins to fire, and the evaluator hangs. The alert ends before the takeover, which sent only its resolution.

**Cause.** `adoptAlerts` leaves every alert of the adopted state to the predecessor. Stored alerts do not say what was delivered.

**Failed attempts.** Replaying each adopted alert that began after the copy's `SentTime` sent an alert as firing after its resolution in 2 and 3 of 300 seeded runs, because a copy can be old.
Marks that only the evaluator served, and that any PUT of a node released, did so in 2 of 1,500 runs: a restarted node sent the resolution first.

**Fix.** A copy marks the alerts that are stored as firing and that no Alertmanager has received, and each node passes the marks on. For 30 s from its start, only the node
whose conditional PUT replaces the firing alert sends its replay or its resolution (`undelivered_alerts.go`). In 1,500 simulated runs with hung Alertmanagers and
one or two further faults, none of 3,037 such replays followed a resolution. The tester's case passed 3 of 3 times.

**Cost.** The resolution of a marked alert waits for a PUT or, without the bucket or with two evaluators, until 30 s after its start. A group holds about 64 KiB of marks at most.

**Open.** The alert is still omitted if it has ended before the evaluator fails, if no poll (every 3 s) has seen it, or if the bucket is unreachable. In those runs, with a new alert
of 1 to 7 s in each second, the omitted alerts fell only from 5,657 to 4,854. The rest needs the delivery state in the stored alerts, and a PUT before every resolution.

A second independent tester (a model) found that a handback or an edit before Alertmanager accepts the replay drops it too. Only the successor's `undeliveredStartTimes`
records it: copies lack it, and an edit clears it. No fix was attempted, since no time was left to review a change to who may replay.

**Another bug.** With and without the fix, those runs sent some alerts as firing after their resolution (209 and 242 alerts): mostly with a cut link between two evaluators,
and in a few after a pause of the evaluator that followed the hang. It has [an entry of its own](two-evaluators-lack-a-delivery-record.md).

**Tests.** `TestTakeoverReplaysAnAlertThatItsPredecessorHasStoredButNotSent` failed without the fix, and `TestTakeoverWithAnOldCopyRepeatsNoResolvedAlert` fails if the evaluator does not hold the resolution.
`TestTakeoverReplaysAnUndeliveredAlertThatEndedBeforeTheFailure` and `TestHandbackKeepsTheReplayOfAnUndeliveredAlert` are expected to fail.
