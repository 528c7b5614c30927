# A rebuild after a sweep billed the removed lines again

**Found by** an independent tester (a model), on usage. `ingested_bytes` rose from 1,010,000 to 2,010,000 without a push.

**Cause.** A rebuild lists the objects that await deletion. The meter took the growth of the last two days' lines for new ones.

**Fix.** If a retention or a deletion overlaps those days, the growth is omitted, and the sample is stale. Keeping the old counter would
undercharge more: the replaced objects return, and their merge is subtracted.

**Cost.** Such a tenant's lines between the samples around a rebuild are not billed.

**Test.** `TestRebuiltManifestDoesNotCountEntriesThatMayHaveBeenRemoved`.
