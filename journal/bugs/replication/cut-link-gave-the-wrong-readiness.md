# A cut link kept a working node unready, and a pause made a refusing one ready

**Found by** an independent tester (a model), who attacked [the fix of a restart without a link](restart-without-a-link-was-ready.md). The first half was a regression of it.

**How it showed.** Node B restarted without a link to the controller. Among six nodes, it served 40 of 40 tenants and stayed unready, which stops a rolling update.
Among three, a pause of any node for 6 s made it ready for good, while its pushes got 503.

**Cause.** One blocked partition was enough, although a push then uses another of its shard. The check ran only until it first passed, which it does while the third replica's summary is stale.

**Fix.** The node is unready only if at least three partitions of the write placement, the smallest shard, are blocked. The check continues after the start.
It ignores a peer that still takes this node's RPCs, since pushes then succeed. A node that this peer cannot reach at its start stays unready by the older check of its address.

**Tests.** `TestRestartWithoutALinkLeavesANodeReadyIfEachShardHasAnotherPartition` and `TestMissingInboundSummariesBlockNoShard`.
`TestRestartWithoutALinkToTheControllerLeavesANodeWritingOrUnready` shows that the condition returns after a pause. That `/ready` follows it was checked only by the tester's script, on real processes.

**Cost.** B is ready while one of its two peers is paused, as it is beside a crashed one. It is unready if a shard could consist of blocked partitions, even if no tenant has that shard.
