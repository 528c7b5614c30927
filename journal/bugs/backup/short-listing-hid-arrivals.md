# On SeaweedFS, a backup could omit a tenant's arrival times

**Found by** an independent tester (a model), by reading. With `buckettest.ShortListings`, a resend after a restore got a new time, and so a new identity.
It was not run on SeaweedFS.

**Cause.** Backups and moves took the tenants with arrivals from one listing of `arrivals/`, which [SeaweedFS ends early](short-listing-refused-a-backup.md).

**Fix.** They also list the directory of each tenant that has a manifest and that this listing omits. A copy has no lines of any other tenant.

**Test.** `TestShortListingsHideNoArrivalFromABackup`.

**Cost.** One listing for each tenant without arrivals, 32 at once. On such a store the collection can still miss expired arrivals, which changes no answer.
