# A repeated restore reported success without the omitted objects

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After a restore with `--allow-damage` and a repair of the backup, the command without that flag exited with 0 and copied nothing.

**Cause.** A finished restore of the same backup counted as complete, whatever its options had been. So did one that another command finished
meanwhile.

**Fix.** In both cases the command copies the data objects that the target lacks, or names them, and applies its own `--deletions-from`.

**Cost.** A repetition lists both buckets. A stalled restore fails if nodes have already run on the target.

**Test.** `TestRepeatedRestoreCopiesOrNamesAnOmittedObject` and `TestStalledRestoreNamesTheDamageThatAnotherOneAllowed`.
