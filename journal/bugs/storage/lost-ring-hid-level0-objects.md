# After the loss of the ring, a short listing hid flushed lines

**Found by** the developers (models), as what the [earlier fix](rebuilt-ring-hid-level0-objects.md) had left. It was not reproduced on SeaweedFS itself.

**Cause.** Without the ring and the disks, only a listing of all of `level0/` named a partition that had never published, and SeaweedFS before 4.39 can end that early.

**Fix.** Before its first flush of a partition, a process stores an empty object in the flat directory `partitions/`. Recovery, erasure and the rebuild of the ring list it too.
An empty ledger would need no new key, but it means that a ledger was rebuilt, and turns off a check of the disks.

**Cost.** One PUT for each partition and process, and one more listing in each pass over level 0 and at each start. A failed PUT does not fail the flush, and is repeated before the next one.
A partition has no marker until its first flush after `finalize-upgrade`.

**Test.** `TestShortListingsHideNoLevel0ObjectWithoutTheRing`.
