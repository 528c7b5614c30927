# A restore drill sent false alerts

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The restored cluster had no new lines, and paged the original's receiver.

**Cause.** A backup has the rules and the receivers, and the ruler started at once.

**Fix.** A restore or a salvage stores `rules/delivery-hold`, and says so. Nodes send nothing until `ringlog admin rules confirm` deletes
it.

**Cost.** A real restore needs one more command.

**Tests.** `TestRestoredClusterSendsNothingUntilItIsConfirmed`, `TestRulesAreReplayedAndSurviveBackupAndRestore`.
A copy of the tester's script runs the drill although the restore mentions alerts, and then confirms it.
