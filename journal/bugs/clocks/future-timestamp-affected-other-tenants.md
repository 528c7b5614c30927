# One tenant's future timestamp made all tenants depend on the bucket

**Found by** an independent tester (a model), on node faults.

**How it showed.** One tenant pushed a line 9 minutes ahead, and the ring changed. In a bucket outage, another tenant's query of its unflushed lines
then got 503 through every node.

**Cause.** A replica's watermark keeps future timestamps by tenant, but its status, its stop marker and the ring held only the maximum.

**Fix.** All three keep the bounds that have not passed in `future_published_through`, by tenant. A later retirement folds them into the common bound.

**Test.** `TestFutureTimestampOfOneTenantNeedsNoManifestOfAnother`, with running and with stopped replicas.

**Cost.** One more optional field in the ring, the stop marker and the reply to a poll.
