# A tail of a tenant with many objects never resumed

**Found by** an independent tester (a model), on the fix that [bounded lists of objects](../memory/unreserved-object-lists.md). No release has the bug.

**How it showed.** With 72,000 objects in the retention and nodes of 256 MiB, `ringlog tail` printed nothing after its first
reconnection. Each attempt was refused with "shorten the range".

**Cause.** A replay listed the whole retention, and dropped the objects from before its position only afterwards, so the limit on a
list applied to the tenant's size. The lookup of first copies did the same between its entries' timestamps. The limit also counted
objects that a query's `service_name` excludes.

**Fix.** A snapshot selects objects while it reads the manifest, 64 pages at a time, and keeps only those. A tail selects by creation
time or by its entries' timestamps, and takes none of the quota for them. Before a query is refused, or waits for other tenants, its selected
objects are counted.

**Test.** `TestOversizedTenantIsRefusedOnlyForTheObjectsThatAQueryNeeds`.

**Cost.** A query whose range has over half the quota reads its manifest pages twice. A replay still reads every page of the retention,
and [reserves the objects since its position](tail-listed-objects-without-a-reservation.md).
