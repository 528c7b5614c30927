# A forced rebind missed a running querier

**Found by** an independent tester (a model), on moves of the bucket.

**How it showed.** Just after the ingesters had stopped, `admin rebind --force` marked a former bucket on which a querier still ran,
although it promises to refuse that. The querier then answered 503.

**Cause.** The command watched the lease of the former bucket only if an ingester had recorded no stop.

**Fix.** It watches the lease unless every serving node has recorded its stop.

**Test.** `TestForcedMoveDoesNotRetireABucketWithARunningQuerier`.

**Cost.** A move takes 15 s longer if a node without the ingester role was killed.
