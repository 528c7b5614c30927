# A rebuild and an abandonment refused each other

**Found by** an independent tester (a model), on the storage fixes.

**Symptom.** With a missing manifest and one corrupt object, `rebuild` failed on the object, and `abandon-object` said to run `rebuild`.

**Cause.** `abandon-object` needed the manifest to decide whether an object is live, and a rebuild treats every stored object as live.

**Fix.** While the manifest is damaged, `abandon-object` verifies a data object by itself, and deletes it if it is corrupt.

**Test.** `TestCorruptObjectOfADamagedManifestIsAbandonedBeforeTheRebuild`.

**Cost.** The confirmation cannot say how many lines are lost.
