# A slow bucket stopped the alerts of a group with a failing rule

**Found by** an independent tester (a model), on clients. A second one showed that the first fix covered only a bucket that hangs.

**How it showed.** With 1.8 s of latency, groups with an interval of 5 or 6 s resent nothing, and with 1 to 4 s a new alert arrived only as resolved.

**Cause.** Three waits had no bound. A delivery started again whenever an evaluation had become due during its confirmation. After a failed query, each
evaluation first read the alerts and the rules, so the group stayed in a catch-up, which publishes nothing. And a short alert was replayed only if its save had
ended within 2 s.

**Fix.** A delivery starts again at most once, and then sends and replays. Reads that only failed queries require take at most a fifth of a group's time.

**Cost.** With a slow bucket, two nodes that evaluate at once may both replay a short alert.

**Tests.** `TestNewAlertIsSentAndRepeatedWhileTheBucketIsSlow` and `TestAlertOfOneEvaluationIsSentAsFiringWhileTheBucketIsSlow` fail without the fix.
`TestThreeRulersAgreeWithAnIdealEvaluatorWhileTheBucketIsSlow` adds random latencies.
