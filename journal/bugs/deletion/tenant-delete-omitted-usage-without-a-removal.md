# `tenant delete` omitted the usage of a tenant that never had a removal

**Found by** an independent tester (a model), on billing. Before `finalize-upgrade`, on a bucket with 1.5 s of latency, 200 of 1,000,200 bytes were billed.

**Cause.** The publication before the deletion timed out after 10 s. A root of format 4 cannot tell a merge from a purge, so each later publication omitted all that the deletion selects.

**Fix.** A publication omits at most the counter less the listed bytes, which is what the manifest has counted and lost. That difference never exceeds the distinct bytes that have left the manifest.
A publication either subtracts all its possible copies from it, or lowers it to 0, so the bound holds afterwards, and the usage never exceeds the distinct bytes. The tester's script now bills all 1,000,200.

**Cost.** A publication that would omit lines lists the manifest first.

**Remains.** The limit is not applied after a rebuild or an expiry, and a tenant with earlier deletions can lose as many bytes as those have removed. Format 4 has no field for the purged range, and the
deletion replaces the earlier requests. A longer wait would only move the threshold, and a refusal would prevent the deletion of a tenant that overloads the cluster.
`TestTenantDeletionInTheFirstClusterVersionFollowsASlowPublication` stays an expected failure.

**Test.** `TestUsageOmitsNoMoreThanTheManifestHasLost`.
