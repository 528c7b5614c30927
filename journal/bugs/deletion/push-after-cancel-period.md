# A push after the cancel period got 204, and was erased

**Found by** an independent tester (a model), on deletion. A corrected import 15 s after `cancelable_until` was acknowledged and never visible.

**Cause.** The distributor rejected lines only once a removal had begun. Another tenant's requests can delay that by many minutes.

**Fix.** It also rejects by `cancelable_until`.

**Test.** `TestPushAfterTheCancelPeriodIsRejectedBeforeTheRemovalBegins`.
