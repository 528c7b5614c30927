# One corrupt listing made a rebuild lose lines, and a recovery omit them

**Found by** an independent tester (a model), on the core. A proxy flipped one bit of a key in one listing. `admin rebuild` exited with 0, queries
returned 20 of 30 lines, and garbage collection then deleted the intact object. A recovery after three lost disks returned 10 of 20 flushed lines. `b4d8a7ee` has both.

**Cause.** [Verified reads](../../decisions/verified-reads.md) covered bodies and 404s, but not listings. The changed key got 404, which callers take for a concurrent deletion.

**Fix.** With `bucket.WithRepeatedReads`, which rebuilds and salvages already set, a listing is sent twice. A listing of the single key decides where the two differ.
It is now also set where one listing alone selects the level-0 objects of a partition, the tenants, the ledgers with missing objects or required packs, the registered nodes,
the backups, and the audit and usage objects.

**Later.** A tester (a model) of that fix found two more. `backup prune` compared objects by their listed size too, so one corrupt size made it delete an object of a kept backup;
`b4d8a7ee` refused instead. It now compares keys (`TestPruneKeepsANeededObjectWhoseListedSizeIsCorrupt`). A backup or a move omitted the arrival time of a keyed push, whose resend was then
stored twice. Those are now listed twice (`TestCorruptListingOmitsNoNameFromAPack`). Another tester (a model) made a rebuild cover a deferred section that its listing had changed, so that
queries omitted it for 10 to 20 s. That listing is repeated too (`TestCorruptListingHidesNoDeferredSectionFromItsCover`). With a corrupt copy of an intact object as the deferred section, one such listing let the intact object be deleted
(`TestCorruptListingKeepsTheSourceOfACorruptDeferredSection`). A key that became another stored key gave that one a wrong size, so a repeated key is looked up too. Each test failed without its fix.

**Not covered.** A fault that repeats exactly. The listings by which garbage collection, the erasure of a tenant's unlisted objects and the evaluators find their keys:
an omission there lasts until the next listing.

**Cost.** Those listings take twice the requests, and their result is held in memory. No format has changed.

**Tests.** `TestCorruptListingOmitsNoObjectFromARebuildOrARecovery` and `TestRepeatedListingHidesOneFaultyResponse`, which failed without the fix, and `TestRepeatedListingEndsBesideAWriter`.
