# A query with a large result waited for its own memory

**Found by** a developer (a model), by reading, and shown in a unit test.

**How it showed.** A query with the largest result, over 20,000 unflushed records on a node of 256 MiB, ended at its timeout.

**Cause.** After a restart for memory, the result holds the shared pool. The list of records then waited for that pool.

**Fix.** A query that holds a result takes the memory of such a list from the quota of [object lists](../memory/unreserved-object-lists.md),
if the pool has none.

**Test.** `TestQueryWithALargeResultListsABacklog` in `internal/query/plan`.

**Cost.** None.
