# A backup gave a deleted tenant's rules to the next owner

**Found by** an independent tester (a model), following the leads of a review.

**How it showed.** `tenant delete` and `resume` fell between a backup's reads of the rules and of the settings. After the restore, the
active tenant had the previous owner's rules.

**Cause.** The roots of a backup have no common instant, and only the state `deleted` erases rules.

**Fix.** A backup also reads the settings first, and omits the rules of each tenant that was deleted or resumed by the time of its copy
of the settings. Starting again instead could starve a long backup.

**Cost.** Two more reads of the settings. Rules that the next owner stores during the backup are only in the next one.

**A salvaged copy** has no earlier settings to compare. From cluster version 2, an erasure therefore records the version of the emptied rules in
the deletion's request, with one more change of the settings. Every restore empties older rules, and deletes the tenant's stored alerts.
A deletion from before `finalize-upgrade` has no such record. For one that `b4d8a7ee` has run, these histories give the same rules and settings:

1. The previous owner stores a group, as version 1. The rules are copied, the tenant is deleted and resumed, and the settings are copied.
2. The previous owner has no rules. The tenant is deleted and resumed, the next owner stores that group as version 1, and both are copied.

So a salvage could only remove the rules of every tenant that was ever resumed. It keeps them, and they send nothing until `admin rules confirm`.
Two more designs were rejected, by reading. A suspension of each such tenant makes its agents drop new lines, also in the usual second history. The modification time of
the copied rules can show the first history, but a further copy resets it, and a clock that is behind would erase the next owner's rules.

**Tests.** `TestBackupGivesTheNextOwnerNoRulesOfThePreviousOne`, `TestBackupThatIsPausedAcrossAChangeOfTheOwnerRestoresConsistentRules`,
`TestSalvageGivesTheNextOwnerNoRulesOfThePreviousOne`.
`TestSalvageRemovesRulesFromBeforeADeletionAtAnyClusterVersion` is expected to fail.
