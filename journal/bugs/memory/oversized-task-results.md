# An idle cluster answered 503 for a long line or a large aggregate

**Found by** three independent testers (models): on clients (a line of 30 MiB at 256 MiB), on public bug reports (an aggregate of
32,000 series after compaction), and on promises (many concurrent queries with `limit=50000`).

**How it showed.** `503 no memory is free for a partial result`, from every node and in every attempt.

**Cause.** A query's result may have 24% of the budget. A task could wait only for the reserve of its class, 2 or 6%, and was
refused at twice that. One line cannot be divided, and compaction puts all series into one task.

**Fix.** One task of a node at a time holds a permit for a result up to the limit of a query. The excess displaces the cache.
Other such tasks release everything and wait for the permit. The refusal is gone.

**Tests.** `TestLineOfAlmostTheResultLimitIsReturnedToConcurrentQueries`, `TestMetricQueryHasTheWholeResultLimitInEachState`.

**Cost.** Such tasks run one after another on a node. [Tenants take turns](oversized-results-queued-behind-one-tenant.md).
