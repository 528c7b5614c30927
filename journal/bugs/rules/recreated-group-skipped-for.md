# A group that was created again skipped `for`

**Found by** an independent tester (a model), on access control and rules.

**How it showed.** A group that was deleted during a restart of its evaluator fired at once when it was created again.

**Cause.** Only an evaluator that had run the group deleted its alerts.

**Fix.** The node that creates a group resets its stored alerts first, and the node that deletes it deletes them.

**Tests.** `TestNewGroupInheritsNoAlerts`.
