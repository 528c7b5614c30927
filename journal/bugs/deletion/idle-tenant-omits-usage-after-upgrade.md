# An idle tenant's deleted lines were omitted from the usage after an upgrade

**Found by** an independent tester (a model), on billing. Lines were pushed after `finalize-upgrade`, and a request for them became irrevocable before the tenant's first commit since then.
They were not billed, and the row was `stale`.

**Cause.** A root of format 4 [counts as purged up to the present](returning-node-billed-deleted-lines.md), until a commit stores that bound. The time of the finalization is no safe bound,
since a node that has not yet learned of it can still purge without a record.

**Fix.** The record is stored before a request becomes irrevocable, and before `tenant delete`. Only an irrevocable request can have been purged, so the record's time
precedes the creation of the others. The settings are read after the root, and a purge in between fails the conditional PUT. On real processes, a tenant with an expiry was billed
2,000,000 of 3,000,000 bytes before, and all afterwards (one run each).

**Cost.** One read of the manifest before each such step, and one write for each upgraded tenant. They delay the step by at most 10 s. If they fail, it proceeds, and the lines are omitted as before.
If the settings are set back so that a purged request is cancelable again, and the tenant has had no commit since the finalization, a late copy of that request's lines counts again.

**Test.** `TestLinesThatAreDeletedBeforeTheFirstCommitAfterTheFinalizationCount`, `TestRemovalsAreRecordedBeforeARequestBecomesIrrevocable`.
