# A manifest that was restored beside a commit lost lines

**Found by** the simulation (seed 1813), and reproduced in a unit test by a reviewer (a model).

**Symptom.** A commit succeeded and released its sources, the manifest read as intact, and it lacked the committed object.

**Cause.** A restored root has its former ETag, so a PUT in flight applies to it and repeats a version number with other
content. A writer accepted any marker that had reached its version, whatever the hash.

**Fix.** The marker keeps the hashes of 32 versions. A writer marks the version that it replaces before its PUT, and
succeeds only if its own version is marked with its own hash. The simulation again restores any earlier version of a
manifest or ledger, at any time.

**Tests.** `TestCommitDetectsARestoreBeforeItsMarker`, `TestI10RollbackBesideCommitsInFlightIsDetected`.

**Cost.** Markers have format 2; format 1 is still read. Each retry of a commit makes one more GET. A writer that 32 commits
overtake between its PUT and its mark gets an error, and repeats its work.
