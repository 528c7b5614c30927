# `restore --deletions-from` brought back a deleted tenant's lines and token

**Found by** an independent tester (a model), following the leads of a review.

**How it showed.** A tenant with a year's retention was backed up, deleted and resumed. 40 days later, a restore returned its lines and
token. A processed delete request, followed by a shorter retention, had the same effect.

**Cause.** The source forgot a request by its current retention, and the request was the only record. A forgotten request also counted
as canceled.

**Fix.** The request of a tenant's deletion is never forgotten. Forgetting any other is recorded in the bounded history of changes. The
restore suspends and names a tenant if that history shows a request that the backup lacks, or if the source's retention is shorter than
both the backup's and its age. A request counts as canceled only if the history allows for a cancellation. Keeping every request was
rejected, because its text must leave the settings.

**Cost.** 200 bytes for each reused ID. A tenant may be suspended although it has made no request. If the history is evicted or from an
earlier release, and the source's retention is no shorter than the backup's, a forgotten request goes unnoticed; its lines have then
passed the restored retention, unless the source's was shorter only in between.

**Tests.** `TestRestoreOverlooksNoForgottenDeletion`, `TestShorterRetentionOfTheLaterSettingsMayHideAForgottenRequest`.
