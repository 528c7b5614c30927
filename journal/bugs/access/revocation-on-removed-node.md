# A removed node accepted a revoked token

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** For up to 4 s, until its next poll.

**Cause.** Announcements skipped removed nodes, which go on serving.

**Fix.** They go to every listed node. The same gap existed for a node that the ring does not list, or whose RPC server is
suspended by a local fault; such a node now polls before it accepts a token.

**Tests.** `TestRevocationAppliesAtOnceOnARemovedNode`.

**Cost.** A request with a token takes up to 250 ms longer on such a node, and 2 s if it cannot reach the bucket.
