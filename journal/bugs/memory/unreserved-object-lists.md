# Long queries of a very large tenant exceeded the memory limit

**Found by** a developer (a model), with the manifest of a tenant that sends 600 MB/s.

**How it showed.** With a synthetic manifest of 6,480,000 objects over 30 days, the listing of a metric or label query over 7 days
(1,512,005 objects) held 892 MiB and took 13 s on busy cores. The newest 100 lines of 30 days allocated 25 MiB.

**Cause.** A log query lists the manifest in windows. A metric or label query lists all objects of its time range at once, and
reserved nothing for them.

**Fix.** Such a query first estimates their number from the manifest's page references. Over 10,240 for each GiB of
`--memory-limit`, it waits for 1 KiB each from a quota of a quarter of the limit. If they can never fit, it gets 400 before it lists any.

**Test.** `TestListedObjectsAreWithinTheMemoryBudget`, `TestObjectsOfHugeManifestAreCountedInFewRequests`.

**Cost.** A query over more than 262,144 objects for each GiB is refused, even if an idle node could have held them. That is 29 hours
of that tenant. Large queries wait for the quota
([but not ordinary ones](object-lists-delayed-other-tenants.md)). Answering them needs windows, as log queries have.
