# One costly delete request blocked those of all tenants

**Found by** an independent tester (a model), on stress. Beside a slow regular expression, another tenant's request was `received` after 90 s, and nothing was logged.

**Cause.** The cluster ran one pass at a time, which waited for all its tenants. The filter also ran under a reservation of a merge's size, in a memory class that serves its waiters in arrival order.

**Fix.** A pass shares only its steps on the disks and a check of the footers. Each tenant continues, finishes, retries and is swept by itself, and a step that takes a minute is logged. That alone failed, because of the memory. The filter now runs once, in a scan that holds little memory and yields it between chunks; the rewrite uses its result.

**Cost.** One more read of the block list for each rewritten object, and up to a second until `processed`.

**Test.** `TestSlowRemovalDelaysNoOtherTenant`, `TestSlowDeletionFilterYieldsItsMemoryAndRunsOncePerLine`.
