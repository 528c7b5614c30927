# After a node's pause, its tenants' searches got 429

**Found by** an independent review (a model) of the [admission of queries across the cluster](../../decisions/query-admission.md), which caused it.

**How it showed.** A node with 40 running searches of a tenant was paused for 35 s. The tenant's next search got 429.

**Cause.** A search was late at its first renewal, also if the pause had made that renewal due. All of them became late together,
and the tenant's window closed.

**Fix.** A renewal that is over 1 s behind its time resets the age of its query.

**Test.** `TestPauseMakesNoSearchLate` in `internal/query/admission`.

**Cost.** An overload that continues after a pause is refused 1 s later, or 8 s for heavy queries.
