# Equal timestamps can change their order after a failed attempt

The [promise check](../../measurements/promise-check.md) saw two pushes with one timestamp swap their positions between two answers. This is open, and cannot be fixed
within the design.

Push X fails, and is stored only on replica A. Push Y is acknowledged, and then the retry of X. A query that reads B and C must answer Y, X. A query that reads
A and B, while C is down, sees the first attempt of X on A alone. It sees exactly the same if that attempt was acknowledged by A and C, and the second was a
resend. Then it must answer X, Y: the order of acknowledged pushes is promised, and a resend may change no result. So no rule on what two replicas hold gives one order in both cases.

| Option | Why not |
| --- | --- |
| Keep the latest arrival | Every resend would then change the order. |
| Order ties by content | Successive pushes with one timestamp, which are common with timestamps in seconds, would be shuffled. |
| Have the distributor revoke a failed attempt | It may crash first, and it cannot know whether the attempt has a quorum. |
| Read all three replicas | A query would fail while one node is down. |
| Record each attempt's outcome on a quorum | A second round for each push, which readers must complete after a crash. That is consensus in the data path. |

No line is lost or repeated. To avoid it, give the lines of a stream distinct timestamps. `TestFailedAttemptDoesNotReorderEqualTimestamps` shows it as an expected failure.
