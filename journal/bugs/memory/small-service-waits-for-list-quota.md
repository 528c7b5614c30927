# A query of a small service waited for the quota of lists

**Found by** an independent tester (a model), on the fix that [gave each tenant an allowance](object-lists-delayed-other-tenants.md). No release has the bug.

**How it showed.** A tenant had 12,000 objects of one service and one object of another, and ran five long queries on a node of 256 MiB.
A count of the small service took 14.1 s, and 0.03 s on the idle node.

**Cause.** `countObjects` counted the selected objects only if the estimate exceeded `MaxEstimatedCount`. Below that, the query reserved the
estimate for all services.

**Fix.** A query that names one `service_name` counts its objects whenever the estimate would need a reservation.

**Test.** `TestSelectorWithoutObjectsDoesNotWaitForTheListQuota`.

**Cost.** Such a query visits the manifest's pages twice if its range has over 10,240 objects for each GiB of `--memory-limit`. The count keeps no list.
