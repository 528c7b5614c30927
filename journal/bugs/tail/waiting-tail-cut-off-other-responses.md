# A tail that waited for memory cut off other tenants' responses

**Found by** an independent tester (a model), on the fixes of the tail.

**How it showed.** Beside five slow tails with entries over 1 MiB, another tenant paused for 2 s while it read a result of 8 MB,
and was disconnected in 10 of 10 queries. No release has the bug.

**Cause.** A stalled reader is disconnected if another tenant waits for the shared pool. Every large waiter counted as such, also
one of the class for tails, which never borrows and had no waiters before.

**Fix.** Only the waiters of classes that borrow count.

**Tests.** `TestResultDelaysNoWaiterOfAClassThatNeverBorrows`.
