# A slow bucket stopped the alerts of a group with a failing rule

**Found by** an independent tester (a model), on clients. A second one showed that the first fix covered only a bucket that hangs.

**How it showed.** With 1.8 s of latency, groups with an interval of 5 or 6 s resent nothing, and with 1 to 4 s a new alert arrived only as resolved.

**Cause.** Three waits had no bound. A delivery started again whenever an evaluation had become due during its confirmation. After a failed query, each
evaluation first read the alerts and the rules, so the group stayed in a catch-up, which publishes nothing. And a short alert was replayed only if its save had
ended within 2 s.

**Fix.** A delivery starts again at most once, and then sends and replays. Reads that only failed queries require take at most a fifth of a group's time.

**Cost.** The confirmation still spaces the resends by 64 to 70 s at 1.8 s of latency. If two nodes evaluate at once, both may replay a short alert, or one
may replay it just after the other has sent its resolution; it is resolved again a second later. Seed 89 of the seeded test of outages shows that in about a
third of its runs. Before, that alert was at times never sent as firing.

**Tests.** `TestNewAlertIsSentAndRepeatedWhileTheBucketIsSlow` and `TestAlertOfOneEvaluationIsSentAsFiringWhileTheBucketIsSlow` fail without the fix.
`TestThreeRulersAgreeWithAnIdealEvaluatorWhileTheBucketIsSlow` adds random latencies.
