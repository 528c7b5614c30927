# Concurrent erasures exhausted the conflict retries

**Found by** seed 8100273 of `TestRandomFaultsWithDeletions`, at a626a11.

**How it showed.** The test's last erasure got `ErrUploadAgain` six times and `ErrSuperseded` twice, and failed.

**Cause.** Each pass of an erasure closes the tenant's epoch, which invalidates the uploads of the others. A purge counted those refusals toward 8
attempts, without a backoff.

**Fix.** A refused commit shows another writer's progress, so a purge does not count it, and repeats after a random backoff. A missing object still
ends it after 8 attempts.

**Cost.** A purge whose commits are always refused now fails after 5 minutes.

**Test.** `TestPurgeSucceedsAfterRepeatedConflicts`, now with 16 refusals.
