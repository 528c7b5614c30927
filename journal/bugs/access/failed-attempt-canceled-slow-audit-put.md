# A failed second attempt canceled a slow PUT of the audit log

**Found by** an independent tester (a model), in the review of [another fix](stalled-put-lost-audit-entries.md). A PUT took 2 s, and further ones of its key got 503.
`admin token create` failed, and left a token whose secret nobody had.

**Cause.** The first attempt that ended decided the save, also with an error.

**Fix.** An error ends the save only if no other attempt is running, or if the object is damaged.

**Later.** A second tester (a model) showed that the delay between attempts kept doubling beside a stalled one. After 4.5 s of refusals, `admin token create` took 2.8 s instead of 0.1 s.
A failure now resets that delay, which costs up to two attempts a second during the refusals.

A third tester (a model) found a regression of that: if each attempt failed after a second or more, another was always running, and `admin token create` never returned.
No attempt now starts after 16 failures. A first fix started none once those from before the first failure had ended, and a fourth tester (a model) showed that a later stalled PUT then blocked the save for 15 s.
A PUT that stalls just at the 16th failure still does, as a fifth tester (a model) showed with 17 s of refusals. Canceling it would bring back the first bug of this entry.

**Tests.** `TestFailedAttemptDoesNotCancelASlowPut`, `TestSaveBesideAStalledPutFollowsTheEndOfRefusals`, and `TestSaveEndsIfEachPutFailsSlowly` and `TestStalledPutAfterSlowRefusalsDoesNotDelayTheSave`, which failed without their fixes.
