# A query of a small service waits for the quota of lists (open)

**Found by** an independent tester (a model), on the fix that [gave each tenant an allowance](object-lists-delayed-other-tenants.md).

**How it showed.** A tenant had 12,000 objects of one service and one object of another, and ran five long queries on a node of 256 MiB.
A count of the small service took 14.1 s, and 0.03 s on the idle node.

**Cause.** `countObjects` counts the selected objects only if the estimate exceeds `MaxEstimatedCount`. Below that, the query reserves the
estimate for all services.

**Not fixed.** Counting from `UnaccountedCount` on would remove the wait. It makes many more queries read the manifest twice, the first time
without a reservation, and has not been tried. docs/isolation.md states which objects count.

**Test.** `TestSelectorWithoutObjectsDoesNotWaitForTheListQuota`, which is expected to fail.
