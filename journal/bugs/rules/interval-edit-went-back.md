# An edit of `interval` ended a firing alert

**Found by** an independent tester (a model), on assumptions about outside services.

**How it showed.** The group was evaluated up to an interval in the past.

**Cause.** The new runner began with the last due time of its schedule.

**Fix.** It begins no earlier than the time of its alerts.

**Tests.** `TestEditOfTheIntervalNeverEvaluatesAnEarlierTime`.
