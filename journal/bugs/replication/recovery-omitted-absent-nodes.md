# A rebuilt ring answered without the lines of absent nodes

**Found by** reading, and documented as a limit. An independent tester (a model), on disks and membership, showed it on real processes.

**How it showed.** After `repair-ring`, queries answered 200 with 100 of 200 lines. The others were unflushed, on two nodes that had
not started. They appeared a minute after the start of one of them.

**Cause.** The recovery waited only for the nodes that answered.

**Fix.** It waits for every ingester that the old ring or a registration names, until that node has rejoined and published its disk,
has recorded a stop with a marker for each replica, or is declared lost. The 503 names the nodes. No node is removed or
forgotten during a recovery, except for such a stop.

**Tests.** `TestI8RecoveryWaitsForNodesThatHaveNotStarted` and `TestRecoveryDoesNotWaitForNodesThatStoppedGracefully`.

**Cost.** A node that crashed and is gone, even long ago, needs `declare-lost --node` after a rebuild: without the partitions,
nothing shows that its lines are elsewhere. `admin restore` forgets all nodes, and needs no such step. A stop has one more optional field.
