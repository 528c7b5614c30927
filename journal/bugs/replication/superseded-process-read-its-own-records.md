# A superseded process failed queries after 40 replans

**Found by** a fault run, and not explained then. An independent tester (a model), on node faults, reproduced it in 16 takeovers.

**How it showed.** Between its resumption and its exit, a process whose node ID was taken over answered `503 ... node n2 does not hold a listed record`.

**Cause.** Listings go to the address in the ring, which was that of the new process. The router sent every task for its own node ID to
itself, so it asked for records that only the new process had, after each replan again.

**Fix.** Tasks go to the listed address too, unless that is unreachable, as after a restart at another address.

**Test.** `TestSupersededProcessReadsRecordsFromItsSuccessor`.

**Cost.** None.
