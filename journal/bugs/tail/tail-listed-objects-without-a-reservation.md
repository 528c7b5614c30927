# A resumed tail listed objects without a reservation

**Found by** a developer (a model), in the fix for [tails of tenants with many objects](tail-refused-for-its-tenants-objects.md).

**Symptom.** A replay held about 620 bytes for each object that was written since its position, outside the memory budget. No node was seen to exceed its limit.

**Cause.** A tail takes no part of the quota for lists, since it could hold that for as long as its client likes, and it reserved nothing else. It also
kept the first list beside the current one, and the key of each object until its next replay.

**Fix.** While it reads the manifest, a replay reserves 1 KiB for each object in the memory for tails, in steps of 1,024 after the first 1,024. If a step is refused,
it releases the list and tries again, and the tail closes with the reason after a minute. It keeps only the unpublished sources of its first list.

**Tests.** `TestReplayReservesMemoryForItsObjects` and `TestFinishedReplayReleasesItsReservation`.

**Cost.** A resume over more than about 58,000 objects for each GiB of `--memory-limit` no longer completes. While a large one runs, the tenant's other
tails on that node have less memory for their first entries.
