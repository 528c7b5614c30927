# A restore brought back deleted lines, although the original's bucket answered

**Found by** an independent tester (a model), on running clusters.

**How it showed.** After a move, or after 140 cancellations by another tenant, `admin restore` printed a warning and exited with 0. The restored cluster
returned a line that was deleted after the backup. `--force` changed nothing.

**Cause.** Every error of the default source counted as a lost bucket, also the refusals that ask for `--force`. The fallback has no later
deletion or revocation of any tenant.

**Fix.** Those refusals fail the restore, as they do for `--deletions-from`, and `--force` applies to the original too.

**Not covered.** An original that is silent for 15 s cannot be told from a lost one, and a backup of cluster version 2 does not name it. Both give the warning.

**Tests.** `TestRestoreDoesNotDropTheDeletionsOfAnOriginalThatAnswers`.
