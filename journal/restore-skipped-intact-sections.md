# A restore skipped the intact sections of a corrupt object in a newer ledger

**Found by** an independent tester (a model), by reading.

**How it showed.** In a test, the copy's ledger listed a level-0 object that its manifests did not cover, and one section was corrupt.
The lines of the other tenants were missing after the restore.

**Cause.** A corrupt object stayed in its ledger, so nothing published it.

**Fix.** The restore defers its intact sections.

**What remains (open).** The corrupt section is still assumed to be published. The command names the object, but the tenant's queries
succeed without those lines. No fix was tried.

**Test.** `TestCopyKeepsTheIntactSectionsOfACorruptObjectInANewerLedger` in `internal/storage/compactor`.
`TestCorruptSectionInANewerLedgerFailsTheQueriesOfItsTenant` is expected to fail.

**Cost.** Those tenants get 503 until the nodes have published the sections.
