# `verify --bucket` reported a missing lease beside the first start of the nodes

**Found by** an independent tester (a model), on the fix for [restored copies](verify-passed-an-empty-bucket.md).

**How it showed.** With 0.4 s for each request to the bucket, about one in ten commands that overlapped the first start exited
with 1. 7bdbd10 does the same.

**Cause.** The lease was read before the ring, and the nodes created both in between.

**Fix.** A missing lease is read again before it is reported.

**Tests.** `TestVerificationBesideTheFirstStartFindsNoDamage`.
