# One tenant's lists of objects delayed other tenants

**Found by** an independent tester (a model), on the fix that [bounded lists of objects](unreserved-object-lists.md). No release has the bug.

**How it showed.** On a node of 256 MiB, three long metric queries over 19,500 objects delayed another tenant's resumed tail and
label query by 29 s, until they ended. By reading, overlapping small queries could also starve a large one.

**Cause.** One tenant could hold the whole quota of lists until its queries timed out. The quota served the smallest request first.

**Fix.** A tail [takes no quota for objects](../tail/tail-refused-for-its-tenants-objects.md). A list is granted beyond the quota if its tenant
then holds at most half of the quota's size. Within the quota, waiting tenants are served in rotation, and no request overtakes the first.

**Test.** `TestListsOfOtherTenantsDoNotDelayAnOrdinaryList`, `TestOverlappingSmallListsDoNotStarveALargeOne`,
`TestTenantsAlternateInTheListQuota`.

**Cost.** The grants beyond the quota [have a total](list-allowances-had-no-total.md), so several busy tenants can still delay another.
