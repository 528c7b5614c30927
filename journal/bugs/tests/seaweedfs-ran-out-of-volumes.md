# The tests' SeaweedFS ran out of volumes

**Found by** a developer (a model), in CI. The last two clusters of `TestEndToEndTestsPassOnSeaweedFS` never became ready: their nodes waited for the bucket,
and SeaweedFS logged "Not enough data nodes found".

**Cause.** Each test cluster has its own bucket, which takes 7 volumes until the server stops. `-volume.max=1000` was enough for 143 buckets, and new tests exceeded that.
A loop that creates buckets and writes one object to each stops at 1,000 volumes with the same message.

**Fix.** The limit is 100,000. Volumes are created on demand and are not preallocated, so it costs nothing. The loop passes 1,000 volumes with it.

The rerun found a second failure. `TestSlowRemovalDelaysNoOtherTenant` puts a proxy before `Cluster.Objstore`, which is nil on SeaweedFS, and panicked.
It now calls `clustertest.RequireObjstore`, like the other tests with a bucket proxy, and runs only on `ringlog objstore`.
