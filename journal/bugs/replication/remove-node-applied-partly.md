# `remove-node A B` left A leaving when B was refused

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The command failed for B, but A's removal had begun.

**Cause.** The command sent one request for each node.

**Fix.** It sends one request, with the further nodes as `other_node`, and the node applies them in one change of the ring.

**Test.** `TestRefusedRemovalOfSeveralNodesRemovesNone` in `internal/ring/membership`.
