# A restore skipped the intact sections of a corrupt object in a newer ledger

**Found by** an independent tester (a model), by reading.

**How it showed.** In a test, the copy's ledger listed a level-0 object that its manifests did not cover, and one section was corrupt.
The lines of the other tenants were missing after the restore.

**Cause.** A corrupt object stayed in its ledger, so nothing published it.

**Fix.** The restore defers its intact sections.

The corrupt section itself was still assumed to be published, so [its tenant's queries omitted it](restore-omitted-corrupt-lines.md).

**Test.** `TestCopyKeepsTheIntactSectionsOfACorruptObjectInANewerLedger` in `internal/storage/compactor`.

**Cost.** Those tenants get 503 until the nodes have published the sections.
