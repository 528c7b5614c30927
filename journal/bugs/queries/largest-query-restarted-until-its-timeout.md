# The largest tenant's query restarted until its timeout

**Found by** a developer (a model), in the design of the overflow pool.

**How it showed.** In a package test, a query of 10 s timed out while three smaller tenants kept the memory for lists of objects full.

**Cause.** A smaller list that had waited for a second moved ahead of the large one in the queue, and preempted it, any number of times.

**Fix.** A query is preempted once, and a waiter is overtaken once in each turn of its tenant.

**Cost.** While both allowances are in use, a smaller list can wait for the whole second run of a large query.

**Test.** `TestLargestQueryFinishesWhileSmallerTenantsFillTheListQuota`.
