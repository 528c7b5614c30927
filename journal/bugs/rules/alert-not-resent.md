# Alerts were sent only at evaluations

**Found by** an independent tester (a model), on assumptions about outside services, and another on public reports.

**How it showed.** With `interval: 1d`, a refused alert or a restarted Alertmanager waited for a day.

**Cause.** Only an evaluation sent.

**Fix.** The worker of each Alertmanager retries, and resends every minute. `endsAt` is 4 minutes or 4 intervals after the send.

**Tests.** `TestAlertsAreResentEveryMinuteWhateverTheInterval`.
A copy of the tester's script waits until only one node evaluates.
