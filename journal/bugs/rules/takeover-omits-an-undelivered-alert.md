# A takeover omits an alert that its predecessor did not deliver (open)

**Found by** an independent tester (a model), on rules. It is no regression.

**How it shows.** Alertmanager answers 503 for 4 s, an alert begins to fire, and the evaluator hangs. The alert ends before the takeover, which sends only its resolution.

**Cause.** `adoptAlerts` leaves every alert of the adopted state to the predecessor. Stored alerts do not say what was delivered.

**Failed attempt.** Replaying each adopted alert that began after the copy's `SentTime` fixed this case, but sent an alert as firing after its resolution in 2 and 3 of 300 seeded runs.
In the run that was traced, the copy was old, because its holder had been cut off. Untried: requiring that the copy itself shows the alert as firing and unsent.

**Tests.** `TestTakeoverReplaysAnAlertThatItsPredecessorHasStoredButNotSent` is expected to fail.
