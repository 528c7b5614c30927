# A move ended the delivery hold of a restored cluster

**Found by** an independent tester (a model), reviewing the fixes of the rules.

**How it showed.** After a move, an unconfirmed drill sent a false alert to the original's receiver.

**Cause.** A move does not copy `rules/`, which has the hold.

**Fix.** A move holds the deliveries of its target if its source has a hold. A rollback to `b4d8a7ee` still ignores the hold.

**Cost.** One GET.

**Tests.** `TestMoveKeepsTheDeliveryHold`.
