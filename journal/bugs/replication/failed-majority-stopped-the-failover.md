# A zone and then a node stopped pushes on seven nodes

**Found by** an independent tester (a model), on recorded histories.

**How it showed.** In zones of 3, 2 and 2 nodes, the largest zone failed, and 15 s later another node. The ring never changed, and 6 of 60 tenants got 503 for every push.

**Cause.** A controller that reaches a minority of the nodes suspects its own network, and replaced nobody.

**Fix.** It still replaces the node that has left a partition with a survivor. As before, that needs three reachable ingesters, and a quorum or a survivor in
all but two partitions. It still resigns after 10 s, so a controller on the small side of a split does not keep the lease. Omitting the failed zone from
the count would have let it do so.

**Why it is safe.** Marking a node down only starts a placement, whose steps each need their quorums (I2). A partition with a survivor takes no
writes on either side of a split, so it needs the replacement whichever side the controller is on. A node that was marked by mistake joins again.

**Tests.** `TestFailoverAfterTheLargestZoneAndThenANode`, on zones of 3-2-2, 3-3-2, 3-3-1 and 4-2-2 nodes.

**Cost.** None.
