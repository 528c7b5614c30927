# A restore mixed the backups of two destinations

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A failed restore was repeated from a second destination, whose backup had the same number and start time. It exited with 0, and the
tenant's queries got 500.

**Cause.** The target recorded only the backup's number, cluster and start time in seconds, and kept the objects that it already had.

**Fix.** `restore_source` also has a SHA-256 of the inventory's keys and checksums. Comparing the stored roots instead would refuse a repetition,
since the last steps of a restore change some.

**Cost.** A restore that an earlier release has left unfinished needs that release, or an empty target.

**Test.** `TestRestoreDoesNotContinueFromAnotherDestination`.
