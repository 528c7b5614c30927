# Long queries of a very large tenant exceed the memory limit (open)

**Found by** a developer (a model), with the manifest of a tenant that sends 600 MB/s.

**How it shows.** It was measured again in one process, with a synthetic manifest of 6,480,000 objects over 30 days.

| Query | Time | Memory |
| --- | --- | --- |
| The newest 100 lines of 30 days | 0.16 s | 25 MiB allocated |
| The listing of a metric or label query over 7 days (1,512,005 objects) | 13 s, on busy cores | 892 MiB held |

**Cause.** A log query lists the manifest in windows. A metric or label query lists all objects of its time range at once, and
reserves nothing for them.

**Not fixed.** Those queries need windows too. A refusal alone would reject queries that a node answers today.

**Test.** `TestListedObjectsAreWithinTheMemoryBudget`, which is expected to fail.
