# A slow rule made the other alerts of its group fire before their `for`

**Found by** an independent tester (a model), on clients.

**How it showed.** Beside a rule that timed out, an alert with `for: 20s` fired although its series were absent for 2 s in every 15 s.

**Cause.** A group that is slower than its interval skips evaluations, and every rule counted the skipped time.

**Fix.** Only a rule whose own query is slower than the interval counts that duration. Any other rule with pending alerts performs the skipped
evaluations, for up to one interval in each evaluation of the group. Time that remains does not count. Only not counting it would have delayed
every alert beside a slow rule, and still missed a short absence.

**Cost.** An evaluation of an overloaded group takes up to an interval longer, and one query for each rule with pending alerts. If many fast rules together overload a group, their alerts can fire later than `for`.

**Tests.** `TestSlowRuleDoesNotChangeWhenTheOtherAlertsOfItsGroupFire`, which failed without the fix.
