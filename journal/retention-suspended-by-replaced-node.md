# No retention applied after an upgrade if the ring listed a replaced node

**Found by** an independent tester (a model), on upgrades (operator/O5).

**How it showed.** Every tenant without an override kept `200y`.

**Cause.** The end of the suspension waited for every node that was not `removed`, and so for `down` and `lost` ones.

**Fix.** It waits for the serving nodes.

**Tests.** `TestReplacedNodeDoesNotCountAsUnstarted`.
