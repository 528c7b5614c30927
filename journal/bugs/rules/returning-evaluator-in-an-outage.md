# An evaluator that resumed in an outage of the bucket missed edits

**Found by** an independent tester (a model), on the fixes of [copies with old rules](copies-had-old-rules.md).

| Steps | Result | Cause | Fix |
| --- | --- | --- | --- |
| Pause the evaluator, edit a group, stop the bucket, and resume it before any takeover | The old rule ran until the bucket returned | A standby had the edit, but served a held copy only to a starting runner | A request names the running version, and gets a held copy with later rules. An evaluator asks while a read of its rules is unfinished. No copy with earlier rules replaces a held one |
| Delete a group and create it again during the pause; its first alert fires in the outage | When the bucket returned, the alert was pending again for its whole `for`. Without a takeover, the earlier group ran on | The runner kept the earlier group's state and ETag, and cleared the state when it saw the new group's object | A copy with later rules and another initial ETag starts a new runner. A standby reads that ETag for each announced group. The object from which a state derives does not clear it |

The evaluator's own groups take only the rules from such a held copy, since its alerts may be their own earlier state. Such a copy also arrives while the bucket is only slow,
so it does not count as an interruption: a first version did, and dropped a sample in 18 of 400 seeds with a slow bucket.

**Cost.** Each standby sends one GET for each new group. While a read of the rules is unfinished, a delivery waits for up to 0.5 s for the other candidates.

**Limit.** A standby that has missed both the deletion and the creation takes them for an edit, until the bucket returns.

**Tests.** `TestEvaluatorThatResumesBeforeATakeoverInAnOutageRunsTheEditedRules`, `TestGroupThatIsCreatedAgainDuringAPauseHasItsOwnPendingPeriod`
and `TestHeldCopyIsNotReplacedByOneWithEarlierRules`.
