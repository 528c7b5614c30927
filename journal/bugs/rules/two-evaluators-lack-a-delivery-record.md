# Two evaluators can repeat a short alert after its resolution (open)

**Found by** the developers (models), in simulated runs with hung Alertmanagers and one or two further faults. It was not reproduced on real processes.

**How it showed.** Alertmanager got an alert as firing, its resolution, the alert as firing again, and the resolution again. It showed in 24 of 701 seeded runs,
17 of them with a cut link between the first two candidates.

**Cause.** The late request is nearly always a new replay, not one that was under way. A node replays each alert that it has not sent itself, unless the stored alerts or a copy
show another evaluator. By the order of the requests in those runs and by the code, they can fail to:

| Case | Why the node does not know |
| --- | --- |
| The link between two evaluators is cut, and the request of the first hangs for 10 s | The first stores each change before the second, which sends the alert and its resolution without a PUT |
| The evaluator is paused for about 3 s while its request hangs | The successor replays the alerts that the copy marks as unsent, and hands back without a PUT. It then serves no copy |
| The link is cut, and one of the two also lacks the bucket | They share nothing that they both read |

**No fix yet.** For a node without a channel to the other, a run in which the other has sent the alert equals one in which it has crashed. It must then either repeat or omit
the alert, and it repeats it. The first two cases have a channel, the bucket. They need the delivery state in the stored alerts, and a conditional PUT before every replay and resolution,
as does [the omitted alert](takeover-omits-an-undelivered-alert.md). That is a new format, and was not attempted.

**Test.** `TestEvaluatorWithACutLinkAndADelayedDeliveryRepeatsNoResolvedAlert` shows the first case, and is expected to fail.
