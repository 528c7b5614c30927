# An evaluator that regained the bucket repeated resolved alerts

**Found by** an independent tester (a model), on the fixes of rules and readiness. It was a regression since b4d8a7ee.

**How it showed.** At cluster version 1, the evaluator lost the bucket for 50 s, and a peer took over. After the repair, 40 to 60 alerts of the last 30 s
fired and resolved a second time.

**Cause.** The cut node went on evaluating, and took those alerts as unsent. A failed save is what normally shows a successor's work, but its worker was in a
backoff of up to 8 s. The delivery stopped waiting for it, and version 1 has no copies to ask for.

**Fix.** A delivery reads the stored alerts before it replays one that is not saved, if the bucket is readable. A first version required that the last request
to the store had succeeded, and still failed 4 of 12 timings. **Cost:** one GET for such a delivery.

**Test.** `TestEvaluatorThatRegainsTheBucketAtClusterVersion1RepeatsNoResolvedAlert` failed 7 of 12 timings without the fix.

That tester also found that [edits of an overloaded group dropped its short alerts](edits-stopped-the-backfill.md).

**A degraded link.** Another independent tester (a model), on histories, let the link return slow (2.2 s) or flaky (60% errors) for 15 s, and got 8 to 46 repeated alerts.
The new read failed, and the delivery went on with the replay. At cluster version 1, a replay now waits for a successful read, for up to 20 s from the last request in which the
node left its tenants to a peer. After that it omits the unsaved alerts that began before that request. A first version waited for 15 s, which the backoff of the save could outlast.

**Cost.** That wait delays all notifications of the group. If no read succeeds in it, an alert of the successor's last 3 s can still be repeated, since omitting it could lose it,
and an alert is lost if it began before that request and neither node has sent it. Cluster version 2 is unchanged.

**Test.** `TestEvaluatorThatRegainsADegradedLinkAtClusterVersion1RepeatsNoResolvedAlert` failed 26 of 36 timings without the fix.
