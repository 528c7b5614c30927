# A metric query had half of the documented memory

**Found by** an independent reviewer (a model), who compared the documents with the code.

**How it showed.** At 256 MiB, a metric query got 400 from 20,132,640 bytes on. The documented limit is 15%, twice as much. Near
the limit, the answer also depended on the storage state.

**Cause.** The other half was for surplus copies and unmerged replies, and their sum with the aggregate decided the refusal.

**Fix.** The aggregates have the whole limit. Intermediate data beyond it displaces the cache, up to twice the limit again. Only
the query that holds the whole shared pool can have any. The points that the evaluation computes are now reserved too.

**Test.** `TestMetricQueryHasTheWholeResultLimitInEachState`.

**Cost.** Queries with many points may wait for memory, and run again.
