# Two evaluators in an outage repeated or dropped short alerts

**Found by** an independent tester (a model), on the fix of [late replays](replay-followed-its-resolution.md).

**How it showed.** The bucket refused connections, and a paused evaluator resumed. It sent an alert and its resolution, and its successor then sent the alert as firing.
In the simulated cluster, with refusals that take up to 2 s, other alerts arrived only as resolved.

| Cause | Fix |
| --- | --- |
| The returned node's `SentTime` stays behind while it leaves alerts to its successor, so its copy did not show what it had sent | A copy marks each resolution whose alert was sent as firing (`WasSent`), and the other node does not replay it |
| A delivery sent the state from before its failed read of the bucket | It takes the latest state after that read |
| Each node's copy restarted the other's delivery, which waited for the bucket again, until the handback | While the bucket is unreachable, a delivery waits for up to 0.5 s for the state with that copy |

**Cost.** A node keeps a time for each alert that it has sent. An alert that one Alertmanager has received from the other node is not replayed to the others.
A resolution can still precede the replay of its alert, which causes one notification.

**Tests.** `TestHandbackInAnOutageSendsNoAlertAsFiringAfterItsResolution`, which failed without the fix.
