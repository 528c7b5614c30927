# A node without the bucket stopped its rules

**Found by** an independent tester (a model), on single faults. It was a regression of [the readiness of such a node](node-without-the-bucket-missed-the-ring.md).

**How it showed.** When the only compactor lost the bucket, none of 4 alerts arrived. Before `finalize-upgrade`, an outage that reached the evaluator 25 s before
its peers stopped the alerts until it ended: the node was ready again, took its tenants back, and could not load their rules.

**Cause.** The ruler stops all runners of an unready node, and the readiness had gained the link to the bucket.

**Fix.** The ruler gets a readiness without that link, since it has its own handover. The other users keep it: the health endpoints, the owner of the daily usage sample,
which needs the bucket, and the load report, by which a slow peer counts the nodes that can take its clients.

**Test.** `TestNodeWithoutTheBucketIsUnreadyAndEvaluatesRulesUntilItsLinkReturns`. Both scripts of the tester pass.

**Cost.** None.
