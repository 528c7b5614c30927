# A node with the right clock expired lines by that of its only peer

**Found by** an independent tester (a model), on the fix for [an isolated machine](../storage/isolated-machine-expired-lines.md).

**How it showed.** The store ran on the machine of one node, which came back from a full outage with its clock 40 days ahead. A second
node started with the right time, and the third 25 s later. The second node deleted 500 of 900 lines.

**Cause.** An expiry was bounded by the vote, the store and the latest peer, which were all the clock of one machine. The node's own
clock was outvoted without a supporter, so no bound included it.

**Fix.** A line is old only by a time that two nodes have reached, the node itself included. That bound is part of `GetEarliestTime`, so
queries do not hide those lines either, and pushes are not refused as too old.

**Tests.** `TestLineExpiresOnlyByATimeThatTwoNodesHaveReached`.

**Cost.** On a node that has read only one peer, a slow clock on either delays the expiry, and lines stay searchable until then. With two
peers, one slow clock delays nothing.
