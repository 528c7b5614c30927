# The grants beyond the quota of lists had no total

**Found by** an independent tester (a model), on the fix that [gave each tenant an allowance](object-lists-delayed-other-tenants.md). No release has the bug.

**How it showed.** Ten tenants of 3,200 objects, each with 12 clients that counted lines, took a node of 256 MiB to 371 MiB. A small tenant's search took 7 s.

**Cause.** Each tenant could hold an eighth of `--memory-limit` beyond the quota, and a dozen ordinary lists filled that.

**Fix.** All grants beyond the quota together are at most two allowances. One tenant can hold only one of them, so it cannot delay another tenant.
In one run, the same load peaked at 204 MiB, and the slowest search took 0.65 s.

**Test.** `TestListsOfManyTenantsAreWithinTheMemoryLimit`, `TestOneTenantLeavesAnAllowanceForOthers`.

**Cost.** Several tenants with long queries can use up both allowances, and another tenant's large list then waits for its turn
(the expected failure in `TestReleasedAllowanceIsGrantedToAWaitingTenant`).

**Why that stays.** In that test, three tenants hold half of the memory limit in lists, and a fourth asks for another eighth. Each further allowance
only moves the wait to the next tenant, and without a total the node exceeded its limit, as above. So while a query holds its whole list,
some tenant waits or is refused. Ending a holder instead fails or repeats a query that may be nearly done.
Windows of time, as log queries have, do not bound the list of a metric query: compaction divides a period by stream key, so all its objects overlap
in time, and each window would read them again. That needs a planner over keys and time, which was not built.
