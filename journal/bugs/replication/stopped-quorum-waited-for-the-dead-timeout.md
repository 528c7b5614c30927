# Queries failed for a minute after a large scale-down

**Found by** the tests of stop markers, and documented as a limit. An independent tester (a model), on node faults, saw 503 for up to 36 s after new nodes were ready.

**How it showed.** With two replicas of a partition stopped by SIGTERM, its queries got 503 until `--dead-node-timeout`.

**Cause.** The controller waited for a stopped node as for a crashed one, although its registration says that it has stopped.

**Fix.** If a partition has no running quorum, its stopped nodes are replaced once nothing has changed for 5 s. Each start of a node restarts
that time. A single stopped replica still gets the dead timeout, so a rolling update changes no partition.

**Test.** `TestStoppedQuorumIsReplacedBeforeTheDeadTimeout`.

**Cost.** A cluster that restarts with pauses of over 5 s between nodes gets new partitions. The 503 is shorter, not gone: a stop marker cannot
answer a query, because it cannot tell the querier of a newer ring.
