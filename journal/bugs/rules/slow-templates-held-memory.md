# Slow templates held the shared memory pool

**Found by** an independent tester (a model), on stress.

**How it showed.** Another tenant's large searches got 504, and compaction waited.

**Cause.** Each group kept its query result while it waited for the tenant's lock, whose holder had no timeout.

**Fix.** Templates end at the query timeout. A small result waits without its reservation. A large one is released after 1 s, and queried
again under the lock. Taking the lock before every query would let one slow query delay all groups.

**Tests.** `TestGroupThatWaitsForAnotherHoldsNoReservation`, `TestSlowTemplatesFailAtTheQueryTimeout`.
