# A node without replicas stayed ready during an outbound block

**Found by** an independent tester (a model), on the fixes for the ring.

**How it showed.** In a cluster of 20 nodes, a distributor that could open no RPC connection was still ready after 120 s, and failed
every request.

**Cause.** A stable controller polls two nodes per round, and each check without a poll lowered the suspicion again.

**Fix.** One poll is enough while no peer answers. Detection still waits for that poll, about one second for each node of the cluster.

**Tests.** `TestOutboundBlockNeedsOnePollBetweenTwoUnansweredChecks`.
