# After a deletion, a slow or failed read left lines out of the usage

**Found by** an independent tester (a model), on the [previous fix](returning-node-billed-deleted-lines.md). An import of 365 days on a
bucket with 50 ms of latency counted 1,870,017 of 3,650,017 bytes. An outage of 1.5 s, or a pause of 11 s, left 17 of 1,000,028. No row was `stale`.

**Cause.** A publication read its objects one after another within a timeout of 10 s, and answered any error by omitting whole objects.

**Fix.** The timeout is gone. A transient error of the bucket fails the commit, which is repeated, and 16 objects are read at once. Only the
compute time of the scans is bounded, since a tenant chooses its filters. Each step counts for at most 250 ms, so a pause cannot use it up.
The root counts the commits that omit lines which may be new, and the day of such a commit stays `stale`. So does that of a rebuild.

**Cost.** A field in format 5 of the root, and two in format 2 of a day. Neither format was released. The time before cluster version 2 has
[its own rule](omission-marked-no-row-before-finalization.md).

**Test.** `TestImportOfManyDaysAfterADeletionCountsOnASlowBucket`, `TestPublicationThatCannotReadItsObjectsIsRepeatedAndCounts`,
`TestPublicationThatCannotReadTheSettingsIsRepeatedAndCounts` and `TestOnlyTheDayOfAnOmissionOrARebuildStaysStale`.
