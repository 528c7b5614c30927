# Pending alerts delayed the later rules of an overloaded group

**Found by** an independent tester (a model), on the fix of [slow rules](slow-rule-fired-other-alerts.md). It was a regression.

**How it showed.** After four rules with pending alerts, `vector(1)` with `for: 15s` fired several times later than that.

**Cause.** The rules spent the group's budget for skipped evaluations in their order.

**Fix.** `divideBackfillBudget` gives each rule with pending alerts an equal share of what the faster ones do not need.

**Cost.** Each such rule can exceed its share by one query. One whose share is too short still fires later than `for`, which counts only evaluated time.

**Tests.** `TestPendingAlertsOfSlowerRulesDoNotDelayAFastRule`, which failed without the fix.
