# The test of a deletion required the removal of another tenant's cache files

**Found by** a developer (a model), in CI.

**Cause.** `TestDeletedLinesLeaveAnswersAndStorage` required that no cache file from before the requests remains. Once the tenant without a request is published, 4 s after
its flush, the caches have its object and two copies of its manifest, which rightly stay. A delay of 6 s before the listing reproduces the failure.

**Fix.** The test exempts the files that name that tenant and neither of the others. It passes with the delay.
