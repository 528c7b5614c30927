# Uploads deadlocked on memory, and slow ones refused other tenants

**Found by** two independent testers (models), on clients and on stress.

**How it showed.** Thirty concurrent pushes of 20 MB got 503 from an idle node. After one pause, a node with 600 agents never acknowledged
their pushes of 1 MB again. One tenant's three slow uploads made it refuse another tenant's pushes.

**Cause.** A body waited for a buffer 8 times as large while it held the present one, in the same class. Once partial buffers filled
the class, only timeouts freed memory, and the fair queue gave that to new uploads. One tenant could hold nearly all of the class.

**Fix.** A body is read into segments of up to 256 KiB. A started upload that must wait also waits for a permit for its whole remainder, of
40 MiB for the node, so some upload can always finish. While memory is scarce, it is given in steps of 2 MiB. Without the steps,
300 simultaneous uploads filled the class with first segments, and finished one at a time. Other tenants get 4% of the budget
whatever one holds ([One tenant held a memory class](one-tenant-held-a-memory-class.md)).

**Test.** `TestConcurrentUploadsBeyondTheMemoryAllFinish`, `TestUploadsRecoverFromABacklog`,
`TestSlowUploadsOfOneTenantDelayNoOtherTenant` and `TestUploadHoldsMemoryOnlyForArrivedBytes` in `internal/write/distributor`.

**Cost.** A body of over 32 KiB is copied once. An upload waits up to 7 s for memory instead of 5 s.
