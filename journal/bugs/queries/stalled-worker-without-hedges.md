# Queries waited for a stalled node until their timeout

**Found by** an independent tester (a model), who checked histories under faults.

**How it showed.** With one node's file system frozen, queries through the other nodes got 504 after 60 s. The node still
answered pings.

**Cause.** Beside the blocking cache, only a hedge could help. A target has ten hedges, and earns more only by calls that succeed.
Also, no task was late until half of its query's tasks had finished, which never happens if most are on the stalled node.

**Fix.** A call that has run four times as long as makes it late, and at least 5 s, is hedged without the budget. That holds for
appends, forwarded pushes, bucket reads and parts of rounds too. A query waits only for as many samples as its other nodes can give.

**Tests.** `TestOverdueCallIsHedgedWithoutBudget`, `TestBatchesBecomeLateWhileMostAreOnAStalledNode`.

**Cost.** A slow task whose query has all its data on one node may be computed on a second node too.
