# A held resolution was dropped, or held for too long

**Found by** an independent tester (a model), on the fix of [early resolutions](resolution-preceded-other-groups.md). Both cases were regressions. The second was only a lead, and showed in the simulated cluster.

| Steps | Result | Cause | Fix |
| --- | --- | --- | --- |
| At cluster version 1, restart the evaluator as an alert ends, beside a slow group | The alert fired until it expired | The handback dropped the held resolution, which only a copy carries | Nothing is held before `finalize-upgrade` |
| Cut the link between the first two candidates, beside a slow group | The resolution waited for longer than 15 s | Both evaluate, and each adoption of the other's alerts began the 15 s again | A sender holds for at most 15 s at a time |

**Cost.** Until `finalize-upgrade`, a takeover can briefly resolve an alert that fires in another group, as the previous release does.

**Tests.** `TestHandbackAtClusterVersion1KeepsAResolutionWhileAnotherGroupHangs` failed without the fix, and
`TestTwoEvaluatorsSendAResolutionWhileAnotherGroupIsSlow` in 7 of 20 runs.
