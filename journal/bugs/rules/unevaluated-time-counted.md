# Time without evaluations counted toward `for`

**Found by** an independent tester (a model), on access control and rules.

**How it showed.** An alert fired 3 s after a suspension, or after a restart of all nodes.

**Cause.** The stored alerts had only the time of their last change.

**Fix.** While an alert is pending, the time is stored too. A gap beyond the 30 s of catch-up, or a failed query, moves `activeAt`. A group
that is always slower than its interval keeps counting.

**Cost.** A GET and a PUT for each evaluation of a group with a pending alert, at most every 5 s. Alerts that are pending during the upgrade
can fire later.

**Tests.** `TestTimeWithoutEvaluationsDoesNotCountTowardFor`, `TestGroupThatIsSlowerThanItsIntervalFiresAfterFor`.
