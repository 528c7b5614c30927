# The grants beyond the quota of lists had no total

**Found by** an independent tester (a model), on the fix that [gave each tenant an allowance](object-lists-delayed-other-tenants.md). No release has the bug.

**How it showed.** Ten tenants of 3,200 objects, each with 12 clients that counted lines, took a node of 256 MiB to 371 MiB. A small tenant's search took 7 s.

**Cause.** Each tenant could hold an eighth of `--memory-limit` beyond the quota, and a dozen ordinary lists filled that.

**Fix.** All grants beyond the quota together are at most two allowances. One tenant can hold only one of them, so it cannot delay another tenant.
In one run, the same load peaked at 204 MiB, and the slowest search took 0.65 s.

**Test.** `TestListsOfManyTenantsAreWithinTheMemoryLimit`, `TestOneTenantLeavesAnAllowanceForOthers`.

**Cost.** Several tenants with long queries can use up both allowances, and another tenant's large list then waits for its turn
(the expected failure in `TestReleasedAllowanceIsGrantedToAWaitingTenant`). While a query holds its whole list, a fixed total means
that some tenant waits or is refused. Having both needs windows, as log queries have.
