# A resolution was sent once

**Found by** an independent tester (a model), on assumptions about outside services.

**How it showed.** After 5 s without Alertmanager, the alert fired there until it expired.

**Cause.** Resolutions were local to one evaluation.

**Fix.** They are part of the group's state for 5 minutes.

**Cost.** Up to 1/32 of the memory budget.

**Tests.** `TestResolutionIsRepeatedUntilTheAlertHasExpired`.
