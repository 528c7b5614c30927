# Queries over a large backlog run one at a time (partly open)

**Found by** a developer (a model), after a bucket outage.

**How it showed.** With 136,000 unflushed records of a tenant, a node of 256 MiB ran one query over them at a time. The answers were correct.

**Cause.** A coordinator reserves 256 bytes for each listed record, and a quarter more for new ones: 41 MiB. Its class of memory
has 21 MiB, so the query held all of it, while the quota of lists, 64 MiB, was unused.

**Partial fix.** A list that finds its class full takes the quota if that is free at once, and otherwise waits as before. If the query then needs
more of the quota for its objects, it restarts, because it would wait with an unreserved list. Two queries now run over up to 209,000 records, and
more over fewer. That is about the backlog at which three nodes of 256 MiB refuse pushes.
With 8 tenants of 25,000 records and 48 clients, a prototype of this change lowered the median count from 8.2 to 4.5 s, at the same peak of
188 MiB (single runs on three cores). With one tenant of 136,000, the cores were the limit: eight counts took 9.6 s instead of 8.5, at 206 MiB.

**Why the rest stays.** A larger cluster can have a backlog whose list exceeds a quarter of the memory limit. A second such list would risk
that limit. A fix needs a listing in parts, but a read quorum must compare the replicas' complete lists with one manifest.

**Tests.** `TestQueriesOverABacklogRunConcurrently`, whose case of 272,000 records is expected to fail, and
`TestQueryWaitsForItsObjectsWithoutAnUnreservedListOfRecords`.

**Cost.** A query with both large lists may list the records twice.
