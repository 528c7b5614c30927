# A handback delayed resolutions whose end was stored

**Found by** an independent tester (a model), on the fix of [omitted alerts](takeover-omits-an-undelivered-alert.md), which caused it.

**How it showed.** After a restart or a pause of the evaluator, alerts that began within about 3 s of the handback were resolved 22 s late,
with a healthy bucket and an Alertmanager that answered in 50 or 500 ms.

**Cause.** The returned node found the other's delivery in flight, so the alert got a mark. A PUT released the mark only at the same `changeCount`, which each later copy increments.

**Fix.** Each successful PUT records the resolutions whose alerts fire in the object that it has replaced, and not in the new one. A mark is only a start time.
The largest delay in the tester's case was then 1.3 s with restarts and 4.1 s with pauses.

**Cost.** 8 bytes for each stored firing alert, and a map entry for each resolution of the last 30 s.

**Checked.** In 1,000 simulated runs with hung Alertmanagers and further faults, none of 1,936 replays of marked alerts followed a resolution. The
[other repeats](two-evaluators-lack-a-delivery-record.md) vary between runs of a seed: 117 and 119 alerts with the fix, and without it 101, and 70 in 623 of the runs (94 with it).

**Unchanged.** A marked resolution waits until 30 s after the start of its alert if the outcome of the PUT is unknown, or the node that has stored the end stops before it sends it.

**Test.** `TestHandbackDelaysNoResolutionOfAnAlertWhoseEndIsStored` failed without the fix.
