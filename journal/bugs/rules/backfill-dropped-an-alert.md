# An alert that fired only in skipped evaluations was never sent

**Found by** an independent tester (a model), on the fix of [slow rules](slow-rule-fired-other-alerts.md). It was a regression.

**How it showed.** Beside a rule that timed out after 6 s, 8 of 14 alerts that fired for 3 s were never sent.

**Cause.** `backfillRule` discarded its intermediate states, so those alerts had no resolution to replay.

**Fix.** Each alert that has fired in a backfill gets a resolution if it has ended, and is replayed as after a takeover. A backfill continues when no alert is pending any more.

**Rejected.** Without the backfill, `for` would count one interval in each evaluation of the group, so a slow rule would delay every other alert.

**Cost.** The resolution has the time of the group's evaluation. A rule without pending alerts has no backfill, and sees only the group's evaluations.

**Tests.** `TestAlertThatFiresOnlyInSkippedEvaluationsIsSent`, which failed without the fix.
