# A node with a one-way block was never replaced

**Found by** two independent testers (models), on disks and membership, and on storage.

**How it showed.** A node that accepted no RPC connection stayed `active` and ready after nine dead timeouts. As the controller it kept the
lease, and no node could join. A node that opened no connection stayed ready while it failed every request, and kept its restarted peers unready.

**Cause.** Peers took any summary as proof of life, and the controller any answer to a poll. Each covers one direction. A starting node
required a successful probe from every peer that answered.

**Fix.** A peer's silence counts from the last summary that shows contact in both directions. A node without such contact asks six others to
probe it. If they answer but do not reach it, or if none answers while the controller's polls arrive, three times, the node is unready, answers no
poll, gives up the lease and no longer fails the probes of others. One successful probe ends that. A node that is cut off altogether stays
ready, since it cannot tell that from an outage of all others.

**Tests.** `TestNodeThatAcceptsNoConnectionIsReplaced`, `TestOnlyAOneWayBlockIsAConnectivityFault` and `TestPeerWithoutOutboundRPCDoesNotKeepANodeUnready`.

**Cost.** A node without replicas sends six probes every 15 s, and one without a connected peer every 2 s.
