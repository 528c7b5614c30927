# A missing level-0 object stops a recovery or a scale-down (open)

**Found by** the maintainers, and shown on real processes by an independent tester (a model). After 6 nodes became 3, all 12 other tenants got a 503 that did not name the object.

**Cause.** The partitions of a placement retire together, and the stopped ones stay in the read sets until then.

**Attempt.** A replica's notice names the tenants of the object. A prototype in the compactor's tests recorded a missing deferred section for each of them, and listed the
object in its ledger. The recovery finished, only those tenants failed, and restoring the object repaired them. But unlike a corrupt section, a missing one has no
stored copy, so the tenant's version marker becomes the only evidence of the loss. In three cases the manifest then counted as complete with 12 of 18 lines, and the restored
object was deleted unpublished:

- `admin rebuild` of the manifest, which the tenant's 503 suggests;
- a marker that is corrupt during the deferral, and is restored later;
- a marker that is lost afterwards.

The operator would also have to abandon one key for each tenant, and no notice exists if all three replicas are stopped. The prototype was dropped.

**Lead.** Keep the object unpublished, and remove only the drained partitions from the read sets. That needs a new field of the ring. The tenants whose shard has the
object's partition would still fail, since a stop marker names no tenants.

**Test.** `TestMissingObjectOfAScaleDownFailsOnlyQueriesThatNameIt` is expected to fail.
