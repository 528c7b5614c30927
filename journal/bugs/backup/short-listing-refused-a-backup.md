# On SeaweedFS, an intact backup was refused after a prune

**Found by** two independent testers (models), on the operator's tools and on assumptions. It is the probable cause of the failure after [killed
prunes](../../measurements/restart-streams-and-backups.md).

**How it showed.** After a prune had emptied over 1,000 directories, `restore` and the next prune called the kept backup damaged, while `backup
verify` passed.

**Cause.** SeaweedFS before 4.39 reads only `max-keys + 2` entries of each directory, counts empty directories among them, and then reports the
listing as complete. The commands took absence from one listing as proof.

**Fix.** Each entry of an inventory that the listing lacks is listed by its own key, in the backup and in a restore's target. A prune does the same
for the backups that it drops, so that their lines do not outlast it.

**Cost.** One request for each unlisted entry, and a prune reads the dropped inventories. On such a store, a prune still misses the unlisted uploads
of a killed backup.

**Test.** `TestShortListingsChangeNoPrune` and `TestShortListingsChangeNoRestore`, with the new `buckettest.ShortListings`.
