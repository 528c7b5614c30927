# A count of deferrals could not tell a published section from a lost one

**Found by** an independent tester (a model), on the storage fixes, and by the simulation (seeds 11110 and 14184).

**Symptom.** A deferred section was deleted while its tenant's manifest was damaged. After the manifest was restored, queries answered 200 without
its lines, and `verify` found nothing. Conversely, an idle tenant stayed at 503 after its only section was abandoned, or was published and
deleted by one node before another had recorded it.

**Cause.** The version marker only counted deferrals. Any listing of the stored sections covered them all, and a tenant without a stored section was never examined.

**Fix.** The marker names the sections. Each is removed from it after its commit and before its deletion, so a named section that is not stored is lost.
Queries then fail and `verify` names it, until it is restored, abandoned, or given up by a rebuild. The marker also keeps the latest removed names, so
a late record changes nothing.

**Tests.** `TestLostDeferredSectionFailsQueriesUntilItIsGivenUp`, `TestSectionThatIsPublishedAndDeletedBeforeItIsRecordedFailsNoQuery`.

**Cost.** The marker of a tenant that was damaged stays a few KiB larger.
