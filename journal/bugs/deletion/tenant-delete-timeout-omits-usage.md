# Other tenants used up the publication timeout of `tenant delete`

**Found by** an independent tester (a model), on billing. With 50 ms of bucket latency and 2,000 other tenants, an import was not billed.

**Cause.** The deletion replaced the earlier requests, so a later publication could not tell which lines those had removed. It therefore first
published the whole cluster, for at most 10 s.

**Fix.** The deletion's request keeps the replaced ones until it is processed, and its erasure publishes before it purges. The usage thus no longer
depends on the first publication, and the deletion waits no longer than before.

**Cost.** A field of the settings, from cluster version 2 on.

**Remains.** The first publication still matters where the manifest [has no record of its expiries](retention-omitted-unexpired-usage.md), and
before cluster version 2. An independent tester (a model) then got 200 of 1,000,200 bytes with 1.5 s of bucket latency, for a tenant that was only merged.
A root of format 4 does not tell a merge from a purge, and counting those lines could bill removed ones twice.

**Test.** `TestTenantDeletionKeepsTheReplacedRequestsUntilItIsProcessed`.
`TestTenantDeletionInTheFirstClusterVersionFollowsASlowPublication` is expected to fail.
