# A repair of the settings deleted unpublished lines

**Found by** a review of [the previous fix](repair-deleted-spared-lines.md), and reproduced on real processes. A line was unflushed while a
compaction expired newer ones. After a lost page and `repair-settings --confirm`, it was erased.

**Cause.** The repair added the deletion of the expiry after a search of the manifest. It cannot flush, since no node may be running.

**Fix.** The repair stores its deletions as `unchecked`. Pushes are exempted from those, so resent imports keep their identity, but they hide and
remove nothing. A running node then flushes the cluster, searches again, and puts them into effect. It retries until the flush succeeds.

**Cost.** A copy that is stored before the second search returns. If that search lowers the cutoff, a line above it that was pushed both before and after is doubled.

**Tests.** `TestRepairOfTheSettingsKeepsLinesThatAreUnpublishedSinceBeforeAnExpiry`, `TestDeletionOfARepairAppliesOnlyAfterAPublicationAndASearch`.
