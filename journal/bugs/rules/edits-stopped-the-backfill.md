# Edits of an overloaded group dropped its short alerts

**Found by** an independent tester (a model), on the fixes of rules and readiness.

**How it showed.** A group with `interval: 1s` had a rule that timed out after 6 s, and an annotation was edited every 8 to 14 s.
None of 43 alerts with `for: 6s` was sent, and a series that was never present for 4 s in a row fired.

**Cause.** An edit reset the measured durations. The group then performed none of its skipped evaluations until it had completed two further ones,
and added up the seconds on both sides of each gap. The evaluation that the edit had canceled widened the gap.

**Fix.** An edit that keeps the interval keeps the durations of the group, and those of each rule with the same name, labels, expression and offset.
The backfill also covers the time of a canceled evaluation. The same case then sent all 43 alerts and no false one.

**Cost.** An edit that ends the overload skips evaluations once more, where it used to catch up.

**Unchanged.** An edit cancels the evaluation in progress, so a group that is always edited sooner than it can finish has no result. A rule whose own expression
is edited has no backfill for two evaluations.

**Test.** `TestEditsOfAnOverloadedGroupNeitherDropNorAddAlerts`, which failed without the fix.
