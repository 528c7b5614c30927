# A read that the bucket rejected omitted an object from the usage

**Found by** an independent tester (a model), on billing. After a deletion, one 403 in a publication of backdated lines left 17 of
1,000,028 bytes.

**Cause.** `bucket.ErrRejected` is not [transient](slow-or-failed-read-omitted-usage.md), so the credit is its upper bound.

**Fix.** A rejection fails up to three publications of a tenant in a row on each node, which are repeated. The fourth omits the lines, so a
permanent rejection blocks nothing. A removal still takes the upper bound at once, since no read for the usage may delay it.

**Test.** `TestPublicationWhoseReadIsRejectedCounts` and `TestPermanentlyRejectedReadBlocksNoPublication`.
