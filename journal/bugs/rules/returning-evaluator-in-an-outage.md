# An evaluator that resumes in an outage of the bucket misses edits (open)

**Found by** an independent tester (a model), on the fixes of [copies with old rules](copies-had-old-rules.md). Neither case is a regression, and neither has a Go test yet.

| Steps | Result | Cause | Lead |
| --- | --- | --- | --- |
| Pause the evaluator, edit a group, stop the bucket, and resume it before any takeover | The old rule runs until the bucket returns | A standby has the edit, but serves a held copy only to a starting runner (`IncludesHeld`) | Serve a held copy that has a later version of the rules |
| Delete a group and create it again during the pause; its first alert fires in the outage | When the bucket returns, the alert is pending again for its whole `for` | `loadAlerts` clears the state without comparing ETags, and `adoptCopy` keeps the earlier group's ETag | Take the ETag from a copy with later rules |

Untried leads: `updateHeldCopies` does not compare the versions of the rules, and `updateHeldRules` gives a new group an empty `InitialETag`.
Seed 89 of the seeded test of outages, which is not among its default seeds, fails in a third of its runs: two evaluators send a short alert and its resolution twice.
