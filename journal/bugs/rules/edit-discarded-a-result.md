# An edit of an overloaded group dropped alerts of a rule without pending alerts

**Found by** an independent tester (a model), on the fix of [edits that stopped the backfill](edits-stopped-the-backfill.md), which caused it.

**How it showed.** An evaluation took 6 s, and each alert was present for 9 s, without `for`. After an edit that removed the slow rule,
the evaluations jumped from second 5 to 16, and 2 of 25 alerts were never sent.

**Cause.** The edit discards the finished results of the evaluation that it cancels. With the inherited durations, the group continues at the latest time,
and only rules with pending alerts performed the skipped evaluations.

**Fix.** After a canceled evaluation, the rules without pending alerts perform them too, and share an interval of their own, so that the share of the others stays the same.
Repeating the canceled evaluation would only move the gap if the group stays slow. The tester's case then sent all alerts, also with an edit of an annotation.

**Cost.** The first evaluation after such an edit takes up to about one interval longer.

**Unchanged.** A rule whose share is too short covers only the start of the gap. Recording rules have no samples in it.

**Test.** `TestEditOfAnOverloadedGroupDropsNoAlertOfARuleWithoutPendingAlerts` failed 6 of 12 cases without the fix.
