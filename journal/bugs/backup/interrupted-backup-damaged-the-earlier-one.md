# A repeated backup that ended early lost the lines of the complete one before it

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The cluster merged a day during the second backup, which ended before its last pass over the data. `admin restore` printed
no warning, and queries named a missing object. After `abandon-object`, they answered 200 with 0 of the 100 lines of the first backup, and
garbage collection deleted the older object that had them.

**Cause.** The restore handled only a manifest that is older than the data. It never checked that the listed objects exist, and took the
objects of closed epochs for garbage. The root's sources also made the recovery skip level-0 objects that alone had their lines.

**Fix.** The restore names each missing object, adopts the obsolete objects that overlap it in time, and clears the root's sources. The missing
object stays listed: nothing shows that the others have all of its lines, so its queries fail until an operator restores or abandons it.

**Test.** `TestRestoreOfAnInterruptedBackupKeepsTheEntriesOfTheEarlierOne` and
`TestRestoreOfABackupWithoutItsLastPagesKeepsTheEntriesOfItsLevel0Objects` in `internal/storage/compactor`.

**Cost.** A restore lists each tenant's objects once more, and reads the footers of all obsolete ones if one is missing.
