# A rebuild billed the lines of an abandoned object again

**Found by** an independent tester (a model), on billing. An object was abandoned and sampled, its lines were resent or it was put back, and `admin rebuild` followed.
The usage was 2,000,000 for 1,000,000 bytes.

**Cause.** A rebuild bills the growth of the stored lines, less [what earlier rebuilds have dropped](second-rebuild-billed-restored-object.md). Nothing recorded the fall by an abandoned object.

**Fix.** The root sums the sizes of the abandoned objects, and a sample adds each rise of that sum to the dropped bytes.

**Cost.** A field in format 5 of the root and in format 2 of a day, which are unreleased. A later rebuild can omit up to that size of new lines, and its row is `stale`.

**Test.** `TestAbandonedObjectThatReturnsBeforeARebuildCountsOnce`.
