# A slow or interrupted rebuild left a manifest with deleted objects

**Found by** two independent testers (models), on the storage path and on the operator's tools.

**Symptom.** One deletion delay after an interrupted `admin rebuild`, queries got 500 "missing from the bucket". A rebuild that
took longer than the delay failed in the same way, even for a manifest that had been intact.

**Cause.** The rebuilt manifest listed replaced objects that were in the nodes' deletion queues, and relied on the rewrite that
followed to be faster. Each new attempt listed what the previous one had replaced.

**Fix.** The rebuild copies each object that no readable part of the manifest lists to a key of the new epoch, and lists the copy.
No queue can hold such a key, so the manifest is valid from its commit on, and the rewrite only removes duplicates.

**Tests.** `TestInterruptedRebuildListsNoObjectThatAwaitsDeletion`, `TestCopiesOfAnInterruptedRebuildAreCollected`.

**Cost.** If the root is lost, one node copies all of the tenant's data before its queries resume. The bucket holds both until
garbage collection deletes the originals.
