# A new token got 503 from a node without the bucket

**Found by** an independent tester (a model), on access control.

**How it showed.** For seconds after `token create`, a ready node that could not read the bucket answered the new token with 503.

**Cause.** New tokens were not announced to the replicas, because a node looks for an unknown token in the bucket.

**Fix.** They are announced as other changes are. A failed confirmation does not fail the request, which would lose the credential of a stored token.

**Cost.** Creating a token takes a read of the ring and a call to each ingester, which concurrent requests share. It takes 3 s while a partition has no
quorum, and a node without the bucket may then still answer 503.

**Test.** `TestNewTokenIsKnownToNodesWithoutTheBucket` and `TestNewTokenIsReturnedWithoutItsConfirmation`. The tester's script passes.
