# Bursts in batches counted as within the baseline

**Found by** an independent tester (a model), on a recorded check of all promises.

**How it showed.** 120 tenants sent 9 times their baselines, in one push every 5 s, to an overloaded cluster. A small tenant got
503 for half to two thirds of its pushes.

**Cause.** The bucket that tells whether a tenant is within its baseline had a deficit of at most 2 s of the baseline, whatever
was offered. It was positive again before each push, so the bursts shared the window of the small tenant.

**Fix.** The deficit can reach the size of one push. Counting a push before it is classified would also catch the first push of a
burst, but would put a tenant that sends its baseline in rare, large batches among the bursts.

**Tests.** `TestBatchesCountAgainstTheBaselineUntilTheyAreRepaid`.

**Cost.** After a push of N seconds of its baseline, a tenant can count as above it for up to 0.8 N seconds. That matters only
under overload.

**What remains.** In one rerun on a saturated machine, the small tenant got 12 refusals in 150 pushes instead of 99, the first of
them as the bursts began. The size of a tenant's first compressed push is unknown until it is decoded. The README lists this under overload.

**A fault of the fix**, found by an independent tester (a model) of that change. The size of a refused push is estimated by the
compression ratio of the last one. After a push in gzip, a refused uncompressed one counted 42 times, and the deeper deficit kept the
tenant above its baseline for minutes. The ratio now applies only to the same format and encoding, and up to the size of that push
(`TestCompressionRatioAppliesOnlyToBodiesOfTheSameEncoding`).
