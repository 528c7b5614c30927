# An edit or a takeover resolved an alert that fired in another group

**Found by** an independent tester (a model), on clients. The test found the same at a handback.

**How it showed.** Alertmanager got `resolved`, and `firing` again once the slower group had been evaluated.

**Cause.** A resolution was compared only with the published alerts of the other groups. A new runner has none, and one that resumes has old ones.

**Fix.** It is also compared with their inherited and loaded alerts. After a group has taken in another node's alerts, it holds its resolutions until the
other groups have reached that time, for up to 15 s. Firing alerts are not held. Runners start only once all groups are visible.

**Cost.** After a takeover, a slow group delays the resolutions of its tenant by up to 15 s.

**Tests.** `TestAlertThatFiresInAnotherGroupIsNotResolved`, whose three cases failed without the fix, and `TestTakeoverSendsAResolutionWhileAnotherGroupHangs`.
