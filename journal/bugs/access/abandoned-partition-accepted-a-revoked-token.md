# Replicas of an abandoned partition accepted a revoked token

**Found by** an independent tester (a model), with a checker of histories.

**How it showed.** Two joining nodes lost their peers and the bucket while their placement was pending. After its abandonment a
revocation succeeded, and they stored 39 of 40 pushes with the token.

**Cause.** Nodes voted for the partitions of a pending placement. Its abandonment needs no quorum of those, and announcements then skip
them.

**Fix.** A node votes only for a partition of a writable placement.

**Cost.** A joining node asks two peers instead of one until its placement is writable.

**Tests.** `TestConfirmedChangeHoldsInAnAbandonedPartition`.
