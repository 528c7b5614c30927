# After a move, the next backup dropped arbitrary arrival times

**Found by** an independent tester (a model), on the operator's tools. After 10,000 keyed pushes without timestamps, a move, 1,000 more pushes, a backup and a
restore, about a tenth of the 100 pushes that preceded the move were stored again when they were resent.

**Cause.** A copy took each tenant's newest 10,000 arrivals by the objects' modification times, which the previous copy had reset in the order of the hashes.

**Fix.** [Copying all arrivals](restore-forgot-first-arrivals.md) removed the selection. The tester's script now finds 11,000 lines of 11,000.

**Test.** `TestResendAfterARestoreGetsTheFirstArrival`.

**Cost.** That of the other fix.
