# One saturated node slowed all searches of a tenant

**Found by** a developer (a model) on 30 machines, and reproduced on three nodes by an independent tester (a model), on overload.

**How it showed.** While one node had a fifth of a core, incident searches took 10 to 36 s at the median, beside idle nodes.

**Cause.** Each query learned anew that the node was late. Only one task in ten could be hedged, and the node kept its whole load.

**Fix.** A coordinator avoids a node whose task has lost to its hedge: for 5 s, and up to 20 s if that repeats. For 30 s more, each
late task on it is hedged without the budget. One node in eight may be treated so, and at least one, so that an overload of all
nodes does not move tasks away from their caches. Records are still read only from nodes that listed them.

**Tests.** `TestSearchesAvoidAStalledWorker`, `TestOnlyFewWorkersAreAvoidedAndOnlyForAWhile`. With `ringlog-bench` at 14,600 lines/s
on three nodes, of which one was stopped for 20 of each 24 ms for 50 s, in one run each:

| | Medians of incident searches, by 10 s | Slowest | 429s |
| --- | --- | --- | --- |
| Before | 10 to 36 s | 46 s | 2,383 |
| After | 0.4 to 2.5 s | 8.7 s | 37 |

**Cost.** The other nodes fetch the avoided node's objects from the bucket. Searches that the saturated node itself coordinates
remain slow, and it still refuses pushes of bursting tenants.
