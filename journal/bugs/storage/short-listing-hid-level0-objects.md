# On SeaweedFS, a listing omitted level-0 objects

**Found by** an independent tester (a model), on leads from the code.

**How it showed.** With 1,100 empty directories in `level0/`, a delete request became `processed` while an object had its text, and a salvaged cluster
answered with no lines.

**Cause.** Erasure, salvage and recovery took one listing of `level0/` as complete, and [SeaweedFS ends it
early](../backup/short-listing-refused-a-backup.md).

**Fix.** Each partition that the ring, a ledger or that listing names is listed by itself. A deferred section counts as missing only after a listing
of its own key.

**Cost.** One listing for each partition that has a ledger, in each pass over level 0. On such a store, a tenant that has neither a manifest nor a marker can still
be missed. A partition that has never published [has a marker of its own](lost-ring-hid-level0-objects.md).

**Test.** `TestShortListingsHideNoLevel0ObjectFromAnErasure`, `TestShortListingsHideNoLevel0ObjectFromARecovery` and
`TestShortListingsMakeNoDeferredSectionMissing`.
