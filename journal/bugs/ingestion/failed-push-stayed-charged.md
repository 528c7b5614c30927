# A failed push stayed charged on other nodes

**Found by** an independent tester (a model), on the core.

**How it showed.** After one push of 30 MB got 503, another node answered 429 to a push of one line, although nothing had been acknowledged.

**Cause.** The charge was reported to the tenant's coordinator at once. A refund made no renewal due, so it stayed on its node until that
had admitted as many bytes again.

**Fix.** A refund beyond the lease makes a renewal due, and queues it.

**Test.** `TestCoordinatorLearnsOfTheRefundOfAFailedPush` in `internal/write/distributor`.

**Cost.** One more renewal after a failed push.
