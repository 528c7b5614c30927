# A corrupt ledger or level-0 section stopped a scale-down of running nodes

**Found by** an independent tester (a model), on damage. With one such object among 4 nodes, the removed node was still `leaving` after 70 to 100 s, instead of under 10 s.
No query failed, and `admin rebuild` of the ledger ended it. `b4d8a7ee` behaves alike.

**Cause.** The controller recovered an overdue partition only if queries failed meanwhile.

**Fix.** While a node is leaving, the controller checks each partition that has not drained after 60 s. It rebuilds a damaged ledger from its marker, and defers the
uncommitted sections of a corrupt object, if a second node confirms the damage: [one node's reads](one-nodes-reads-replaced-intact-markers.md) must not decide.
The merges stay with the replicas. The tester's two scripts ended after 68 and 78 s, including the start of the cluster.

**Cost.** The tenant of a deferred section gets 503 for all of its published time ranges, instead of 500 for that of the section. A join or a resized shard therefore defers nothing.
If the replicas are only busy, the controller reads their unpublished objects needlessly, one at a time: after 1, 2, 4, 8 minutes and so on. No recovery waits for those reads.

**Tests.** `TestScaleDownFinishesBesideDamageThatOnlyTheControllerRepairs`, `TestControllerDefersNothingWhileNoNodeOrQueryWaitsForTheDrain`,
`TestUnblockingADrainRepairsOnlyConfirmedDamage` and `TestUnblockingADrainLeavesIntactObjectsToTheReplicas`.
