# A backup failed beside the first change of the settings

**Found by** a developer (a model), with a test that pauses a backup at each request. It was not reproduced on real processes.

**Cause.** The reader found no root, and then read the new one only to check its marker. The backup copied that root without its pages,
and reported a damaged bucket.

**Fix.** A document that appears during a snapshot counts as changed, so the snapshot is read again.

**Cost.** None.

**Test.** `TestBackupThatIsPausedAcrossAChangeOfTheOwnerRestoresConsistentRules`.
