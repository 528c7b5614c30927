# One tenant's slow uploads made other tenants' uploads deadlock

**Found by** an independent tester (a model), who checked the fix for uploads that deadlocked on memory.

**How it showed.** One tenant sent ten pushes of 8 MB at 200 kB/s to a node of 256 MiB. Four other tenants' pushes of 4 MB
got 503 after 7 s.

**Cause.** Uploads that fill their memory finish in turn in an overflow of 40 MiB. The slow tenant held both the class and the
overflow. The others got their isolated memory, filled it with partial bodies, and had no way to finish.

**Fix.** The overflow has a secondary part of the isolated size, and no tenant holds both parts. A body of unknown length that
outgrows the secondary part waits for the primary one.

**Test.** `TestUploadsOfSeveralTenantsFinishWhileASlowTenantHoldsTheOverflow`.

**Cost.** Up to 2.5% of `--memory-limit` more for bodies, which displaces the cache. A push larger than that can still get 503
while another tenant's slow uploads hold the memory.
