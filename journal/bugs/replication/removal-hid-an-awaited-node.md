# `remove-node` hid the node for which a recovery waited

**Found by** an independent tester (a model), on the fixes for the ring.

**How it showed.** After a rebuild of the ring, the removal of an absent node was accepted and never finished. Queries kept getting
503, which no longer named the node.

**Cause.** The recovery waits for leaving nodes too, but its error named only those that are down.

**Fix.** That removal is refused with the advice to start the node or declare it lost, and the error names leaving nodes too.

**Tests.** `TestRemovalDoesNotHideANodeForWhichARecoveryWaits`.
