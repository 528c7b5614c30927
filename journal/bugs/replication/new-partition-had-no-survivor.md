# A second failure just after a ring change stopped queries

**Found by** an independent tester (a model), on recorded histories.

**How it showed.** One node had been dead for 20 s when another was added. A second node failed 0.5 s after the placement became writable. Queries got 503 until one of the two returned.

**Cause.** A new partition gets an unreachable replica if its zone has no other node. The other two need 3 s to be in sync, and the placement took writes before that.

**Fix.** The placement waits for them, for at most 6 s. A second failure in that time leaves a placement that was never writable, and can be abandoned.
Queries read its partitions too, so the controller now abandons it as soon as two nodes of a new partition miss a poll, instead of after 15 s.

**Why it is safe.** The conditions for a writable placement only became stricter, and abandoning one that was never writable loses nothing.

**What remains.** A placement that replaces a partition without a write quorum does not wait: that took the failover of
`TestFailoverWhenTheFirstOfTwoFailedReplicasReturns` to 31.9 s, past the documented 30 s. Two replicas have failed by then, and a further failure within 3 s leaves no survivor.

**Tests.** `TestNewPartitionWithACrashedReplicaHasASurvivor`, `TestPlacementBesideADeadNodeWaitsForPairing` and `TestPlacementWaitsAtMostSixSecondsForPairing`.

**A test's limit rose.** An independent tester (a model) showed that `TestClusterGrowsWhileZoneIsLost` had kept its limit of 5 s only because the fake nodes were in sync too early.
They now need 3 s from the creation of both replicas, as real ones do. With that, the tester measured 7.1 s, and 5.1 s with the committed fake, against 2.0 s before the fix. On the tester's recommendation, the limit is now
5 s plus those 3 s, the cost that is recorded below.

**Cost.** While a zone is down, a ring change takes about 3 s longer, or 6 s if only the controller cannot reach the zone.
