# A rebuild of a ledger that never existed kept every node from starting

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** After `admin rebuild ledgers/33` on a ring with 3 partitions, each start waited with "ledgers/33 shows that it
reached 33".

**Cause.** The rebuild created a ledger for any number, and ledger keys are evidence of the ring's last partition. It also
created a manifest for any tenant.

**Fix.** It answers 404 for a partition that the ring has not allocated, and for a tenant of which the bucket has nothing.

**Tests.** `TestMissingManifestFailsOnlyItsTenantUntilItIsRebuilt`, `TestRebuildRefusesATenantThatNeverExisted`.
