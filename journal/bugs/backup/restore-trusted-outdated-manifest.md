# A restore trusted a manifest that was outdated together with its marker

**Found by** a developer (a model), by reading, after an independent tester (a model) had suspected the trigger.

**How it showed.** A copy had the data objects of a publication, but the manifest and marker from before it, and not its level-0
object. A repeated `aws s3 sync` to a directory can leave that. The restored cluster answered 200 with 100 of 200 lines.

**Cause.** Only the marker showed that a manifest is outdated. The later objects looked like garbage.

**Fix.** No manifest can add an object whose epoch is below its `min_epoch`, but any other unlisted object may belong to a later
version. `admin restore` verifies each, commits a copy as an unchecked run, and closes their epochs. A rebuild of every manifest
would also work, but would copy every object that an incremental backup has ever kept. Lines of which the copy has no object at
all cannot be restored.

**Test.** `TestCopyKeepsEveryEntryIfManifestAndMarkerAreOutdated`, `TestCopyAdoptsNoObjectOfAClosedEpoch` and
`TestCorruptUnlistedObjectOfACopyIsNamedAndFailsNoQuery` in `internal/storage/compactor`.

**Cost.** A restore lists the objects of every tenant, and copies those that were replaced since the last garbage collection. Until
compaction, queries read those duplicates. The copies [omit expired lines](restore-returns-expired-lines.md).
