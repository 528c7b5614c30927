# An idle tenant's deleted lines are omitted from the usage after an upgrade (open)

**Found by** an independent tester (a model), on billing. Lines were pushed after `finalize-upgrade`, and a request for them became irrevocable before the tenant's first commit since then.
They were not billed, and the row was `stale`.

**Cause.** A root of format 4 [counts as purged up to the present](returning-node-billed-deleted-lines.md), until a commit stores that bound.

**Status.** No fix was tried. The time of the finalization is no safe bound, since a node that has not yet learned of it can still purge without a record.
A tenant's first commit would have to precede the creation of the request. The earlier behavior billed removed lines twice, which is worse.

**Test.** `TestLinesThatAreDeletedBeforeTheFirstCommitAfterTheFinalizationCount` is expected to fail.
