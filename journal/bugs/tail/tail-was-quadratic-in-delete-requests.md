# A tail was quadratic in delete requests, outside the scheduler

**Found by** an independent tester (a model), on resource limits.

**How it showed.** With 600 delete requests, four tails used 14 CPU seconds after their clients had left.

**Cause.** Before it sends a message, a tail applies the requests that are newer than the read of each entry. It searched the older ones for
each entry and request, without a CPU slot or a context.

**Fix.** It computes the new requests once for each read, and applies them in a slot, with checkpoints.

**Cost.** Each message of a tenant with deletions waits for a slot once more.

**Test.** `TestOmittingDeletedEntriesWaitsForASlotAndEndsWithItsContext`.
