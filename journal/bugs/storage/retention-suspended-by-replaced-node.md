# No retention applied after an upgrade if the ring listed a replaced node

**Found by** an independent tester (a model), on upgrades.

**How it showed.** Every tenant without an override kept `200y`.

**Cause.** The end of the suspension waited for every node that was not `removed`, and so for `down` and `lost` ones.

**Fix.** It waits for the serving nodes.

**Tests.** `TestReplacedNodeDoesNotCountAsUnstarted`.

**Follow-up.** An independent tester (a model), on this fix, found that a node that merely started late became `down`, which ended
the suspension and deleted the lines that only its file kept. The root records the ring version at which the suspension began, and
only nodes that were `down` by then are ignored.
