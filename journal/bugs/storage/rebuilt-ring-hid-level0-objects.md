# After `repair-ring --rebuild`, a short listing hid flushed lines

**Found by** an independent tester (a model), reviewing the fixes of the storage.

**How it showed.** On SeaweedFS 4.18 with 1,100 empty directories, after the loss of all disks and a rebuild of the ring, 9 of 12 tenants
got 200 without their flushed lines.

**Cause.** Only the ring named the partitions that had never published, and the rebuild forgot them.

**Fix.** Before the ring is replaced, each partition with level-0 objects gets an empty ledger, unless it has one.

**Cost.** One listing for each partition. A ring that was lost before the command [needed a further fix](lost-ring-hid-level0-objects.md).

**Tests.** `TestShortListingsHideNoLevel0ObjectAfterARebuildOfTheRing`.
