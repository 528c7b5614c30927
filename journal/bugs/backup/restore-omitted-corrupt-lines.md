# A restored cluster answered without the lines of a corrupt object

**Found by** an independent tester (a model), by reading.

**How it showed.** In a test, the copy's ledger listed a level-0 object that its manifests did not cover, and one section was corrupt.
`admin restore` named the object, but the tenant's queries succeeded without those lines. A corrupt footer, and a corrupt data object that an
outdated manifest lacks, also caused only a warning.

**Cause.** For a corrupt object, the restore still took the ledger or the manifest as proof that its lines are stored elsewhere.

**Fix.** A corrupt section is deferred unless the tenant's root names its object as a source. The tenant gets 503 until the operator
restores or abandons it. A corrupt footer or unlisted data object fails the command, which leaves the restore unfinished, so no node starts.
The operator copies the object again or deletes it, and repeats the command.

**Test.** `TestCorruptSectionInANewerLedgerFailsTheQueriesOfItsTenant` and `TestRestoreKeepsTheIntactDeferredCopyOfACorruptSection` in
`internal/storage/compactor`, and `TestRestoreIsUnfinishedWhileAnObjectHasACorruptFooter` in `cmd/ringlog`.

**Cost.** A root names only its recent sources, so an older corrupt object needs the operator even if its lines were published.
