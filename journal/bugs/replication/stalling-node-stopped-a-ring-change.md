# Beside a dead node, a stalling node stopped a ring change

**Found by** an independent tester (a model), as a regression of [the wait for new partitions](new-partition-had-no-survivor.md).

**How it showed.** Of three nodes, one was dead and one stalled for 2 s of every 5 s. A fourth was added. In 45 s, none of 9 placements became writable.

**Cause.** Each stall abandoned the placement, and the next one began its 6 s of waiting anew.

**Fix.** The time of placements that were abandoned early counts toward the 6 s. On real processes, the placement was writable after 10 s.

**Tests.** `TestClusterGrowsBesideADeadNodeWhileAnotherStalls`.

**Cost.** A placement after such attempts can take writes before its replicas are in sync. A further failure within 3 s then leaves no survivor.
