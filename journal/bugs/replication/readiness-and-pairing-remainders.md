# Two remainders of the fixes of readiness and pairing

**Found by** an independent tester (a model), on real processes. Both were regressions. Its scripts now pass.

## A rolling restart beside a cut link left ready nodes that refused pushes

**How it showed.** Two of four nodes share a zone, which is cut from the controller's zone. After both had restarted, each was ready and refused every push.

**Cause.** `MayBlockShard` counted only the node's own blocked replicas, two each, but all four partitions were blocked for it.

**Fix.** A node with one or two blocked partitions polls the replicas of other write partitions that have an unreachable node, and counts those that require it.
Counting them without a poll would stop the rollout at the first node, which still takes every push.

**Test.** `TestRestartOfACutZoneLeavesItsNodesUnready`, in the simulation.

**Cost.** Such a node polls the replicas of up to 12 partitions twice a second. A node with no blocked partition of its own polls nobody, and stays ready.

## A later ring change could skip the pairing

**How it showed.** Beside a dead node, a new node crashed twice while its placement was pending. Its next placement, however much later, was writable
after 1.2 s, and a second failure within about 2 s then stopped queries.

**Cause.** `abandonedDuration` was reset only by a writable or a timed-out placement.

**Fix.** It expires unless the next placement follows within 15 s. On real processes, the later placement was writable after 3.2 s.

**Test.** `TestLaterPlacementWaitsForPairingAfterAbandonedOnes`.

The same tester checked the new limit of `TestClusterGrowsWhileZoneIsLost`: the change takes 5.1 s instead of 2.0 s, so the 3 s that were added leave the same margin as before.
