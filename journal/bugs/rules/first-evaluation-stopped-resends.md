# A new runner resent nothing until its first evaluation ended

**Found by** an independent tester (a model), on the fixes of the ruler.

**How it showed.** After a takeover while queries were refused, or an edit that made an evaluation slow, Alertmanager resolved a firing
alert after 4 minutes. After the takeover the API listed no alert either.

**Cause.** Only an evaluation published the adopted or inherited alerts, and `endsAt` had shrunk from 4 intervals to 4 minutes.

**Fix.** The API lists adopted alerts at once, and they are published after 15 s of evaluation. An immediate send could repeat an alert
that the previous node has resolved. `endsAt` is again 4 minutes or 4 intervals ahead.

**Cost.** The resolutions of a group with a long interval are repeated for 4 intervals and a minute.

**Tests.** `TestAlertsAreResentDuringTheFirstEvaluationOfARunner`, `TestSentAlertLastsFourMinutesOrFourIntervals`.
