# A late upload of alerts outlasted the deletion of its tenant

**Found by** an independent tester (a model), on access control and rules.

**How it showed.** The ID's next owner got the previous one's alerts. On SeaweedFS, which continues a canceled PUT, it also failed
`TestTenantIsSuspendedResumedAndDeleted` now and then.

**Cause.** The evaluator checked the tenant once, before a GET and a create-only PUT. That condition held again after the erasure had
deleted the object, and no sweep repeated the erasure.

**Fix.** Creating a group stores an empty object with a unique ETag, so an evaluator's PUT names an ETag and fails after a deletion. The
evaluator checks the tenant between its GET and its PUT, and belongs to one owner. Sweeps repeat the erasure while the tenant is deleted.

**Cost.** One PUT for each new group; two GETs and a listing for each deleted tenant in a sweep.

**Tests.** `TestPausedSaveOfAlertsDoesNotOutlastTheTenant`, `TestSweepRemovesALateUploadOfAlerts`. The tester's script now delays the PUT that has
alerts, by 4 s, since the first one is the empty object.
