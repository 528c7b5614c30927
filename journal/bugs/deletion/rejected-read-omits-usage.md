# A read that the bucket rejects omits an object from the usage (open)

**Found by** an independent tester (a model), on billing. After a deletion, one 403 in a publication of backdated lines left 17 of
1,000,028 bytes.

**Cause.** `bucket.ErrRejected` is not [transient](slow-or-failed-read-omitted-usage.md), so the credit is its upper bound.

**Status.** No fix was tried. If the error failed the commit, a lasting rejection would block publications and removals. It needs a bounded retry.

**Test.** `TestPublicationWhoseReadIsRejectedCounts` is expected to fail.
