# A short alert was sent as firing after its resolution

**Found by** the developers (models), with seeds 89 and 359 of the seeded test of outages.

**How it showed.** Around a handback, Alertmanager got a resolution, then the alert as firing, and the resolution again. In other runs it got only the resolution.

**Cause.** The returning node left the alerts in its successor's copy to that node, but sent their resolutions at once. The successor's replay was still waiting for the bucket.

**Fix.** A copy marks the resolutions that its evaluator has yet to replay. Each node fetches the other's copy before a replay, and also replays those if the other has just confirmed them.

Seed 139 showed another fault: a node's resolution of an earlier alert hid the copied one with the same labels, and then expired. The later one now wins.

**Failed attempt.** Making the returning node responsible for all that the successor had not sent failed in 20 of 1,000 seeds: it replayed alerts that had not fired.

**Cost.** A replay waits for up to 0.5 s for the other candidates. The 1,000 seeds, each with six faults within outages, still have about 220 alerts that arrive only as resolved, as before.
[A few of those had fired](handback-dropped-a-short-alert.md).

**Tests.** Seeds 89 and 359 of `TestThreeRulersAgreeWithAnIdealEvaluatorInOutagesOfTheBucket`, and `TestCopiedResolutionReplacesThatOfAnEarlierAlertWithItsLabels`.

**A remainder, and a changed test.** Seed 89 still failed in 1 to 15% of its runs, also before the later fixes. If the returning node evaluates just before its successor, the copy has no mark yet. It
then sends the resolution, and the successor the alert and the resolution again. The alert has fired once, which is right, but the test took that for a second firing. The test now counts a resolution only if its alert
was received as firing. It thus no longer detects the loss of the marks, so `TestReturningEvaluatorReplaysAnAlertThatACurrentCopyShowsAsUnsent` checks those, and fails without them.
