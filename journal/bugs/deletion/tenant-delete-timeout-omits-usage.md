# Other tenants use up the publication timeout of `tenant delete` (open)

**Found by** an independent tester (a model), on billing. With 50 ms of bucket latency and 2,000 other tenants, an import was not billed.

**Cause.** The deletion publishes the whole cluster, for at most 10 s.

**Status.** No fix was tried, for lack of time. It needs a publication of one tenant. The manual again advises a sample before the deletion.

**Test.** `TestTenantDeletionFollowsASlowPublication` is expected to fail.
