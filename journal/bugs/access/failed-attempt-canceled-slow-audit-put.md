# A failed second attempt canceled a slow PUT of the audit log

**Found by** an independent tester (a model), in the review of [another fix](stalled-put-lost-audit-entries.md). A PUT took 2 s, and further ones of its key got 503.
`admin token create` failed, and left a token whose secret nobody had.

**Cause.** The first attempt that ended decided the save, also with an error.

**Fix.** An error ends the save only if no other attempt is running, or if the object is damaged. It costs nothing.

**Test.** `TestFailedAttemptDoesNotCancelASlowPut`.
