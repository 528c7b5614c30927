# A resume missed a backward correction of the time

This was a documented limit, which an independent tester (a model) reproduced in both forms. A resumed tail silently omitted a line.

| Case | Cause | Fix |
| --- | --- | --- |
| All nodes stopped in an outage of the bucket | Only the lease carried the time across a stop | Each node keeps its last time and any unrecorded step in the file `last-time` |
| `repair-ring` rebuilt the ring | The corrections were lost with it | The rebuilt ring has an unbounded correction, so earlier cursors get 400, also from the previous release |

**Cost.** Four unsynced writes of one page each second. Every rebuild ends the open tails, since even a readable ring may be outdated.

**Tests.** `TestStepAcrossARestartIsFoundWithoutTheLease` and `TestResumeIsRefusedAfterTheRingWasRebuilt`.
