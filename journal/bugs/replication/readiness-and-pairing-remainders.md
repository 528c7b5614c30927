# Two remainders of the fixes of readiness and pairing (open)

**Found by** an independent tester (a model), on real processes. Neither has a Go test yet.

**A rolling restart beside a cut link leaves ready nodes that refuse pushes.** Two of four nodes share a zone, which is cut from the controller's zone. After both have restarted,
each is ready and refuses every push. `MayBlockShard` counts only the node's own blocked replicas, two each, but all four partitions are blocked for it. A lead is to count each write
partition that requires a node which this one cannot reach.

**A later ring change can skip the pairing.** Beside a dead node, a new node crashes twice while its placement is pending. Its next placement, however much later, is writable
after 1.2 s, and a second failure within about 2 s then stops queries. `abandonedDuration` is reset only by a writable or a timed-out placement. A lead is to reset it once no
placement has been pending for `pendingTimeout`. No test of the controller notices the removal of its resets, or of the 40 s bound of `ShouldResign`.

The same tester checked the new limit of `TestClusterGrowsWhileZoneIsLost`: the change takes 5.1 s instead of 2.0 s, so the 3 s that were added leave the same margin as before.
