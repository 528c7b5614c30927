# A large result waited for all large results of another tenant

**Found by** an independent tester (a model), by reading. It was shown only in a unit test.

**How it showed.** A task with an [oversized result](oversized-task-results.md) waited for all ten that another tenant had queued.

**Cause.** The permit for such results was granted in arrival order.

**Fix.** The waiting tenants take turns, so a task waits for at most two of each other tenant.

**Test.** `TestTenantsTakeTurnsWithOversizedResults` in `internal/query/worker`.

**Cost.** None.
