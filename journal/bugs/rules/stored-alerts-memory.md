# Stored alerts were outside the tenant's 8 MiB

**Found by** an independent tester (a model), on access control and rules.

**How it showed.** Former annotations took an evaluator to 389 MiB of 256, and its successor to 594.

**Cause.** Memory and the object kept the annotations of the last change of state, and a successor read all objects at once.

**Fix.** Memory has only a digest. An object is rewritten when its alerts shrink by half. A tenant handles four objects at a time, loaded
alerts count toward its quota, and the quota counts JSON's escapes.

**Tests.** `TestStoredAlertsShrinkWithTheAlerts`, `TestLoadedAlertsStayWithinTheLimit`.
