# After a ledger's rebuild, a published object appeared lost

**Found by** the simulation (seeds 34, 187 and 705).

**Symptom.** A replica still had the notice of a level-0 object that was published and deleted. After `admin rebuild
ledgers/N`, queries failed with that key until an operator abandoned it.

**Cause.** The rebuild wrote an empty ledger, and nothing else recorded the publication.

**Fix.** A ledger's version marker holds a copy of its IDs, and is written before any deletion. The rebuild writes the union of
that copy and of the stored ledger, so it is also harmless on an intact one. The simulation no longer has an operator for this case.

**Test.** `TestRebuiltLedgerListsTheObjectsThatWerePublishedAndDeleted`.

**Cost.** A ledger's marker is as large as the ledger. A marker of an earlier release gets the copy with the next publication.
