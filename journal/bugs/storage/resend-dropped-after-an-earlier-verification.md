# A resend was dropped as a copy of a corrupt object

**Found by** the developers, as the price of an optimization, and shown on real processes by an independent tester (a model).

**How it showed.** A push was resent, its object became corrupt, and a second resend got 204. After the object was abandoned, none of 30,000 lines
remained.

**Cause.** A verification of the object was reused for 5 minutes, also for entries that arrived after it.

**Fix.** A verification serves only the merges of the same node that had started before it. A counter orders the two, so no clock is involved.

**Cost.** Each round with a resend again reads the objects with its copies in full, once for each node that needs them. [Rounds under
overload](../../decisions/rounds-under-overload.md) has an earlier measurement without the reuse; this change was not measured.

**Test.** `TestResendIsKeptIfItsOriginalIsDamagedAfterAnEarlierResend` replaces the test that asserted the reuse.
