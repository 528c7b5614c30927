# A second rebuild billed a restored object again

**Found by** an independent tester (a model), on the [previous fix](rebuild-lost-backdated-usage.md). An object was missing at one rebuild and
restored before the next. The usage was 2,000,000 for 1,000,000 bytes.

**Cause.** The meter took all growth across a rebuild for new lines, and forgot the fall across the earlier one.

**Fix.** An account carries each fall, and the growth across later rebuilds first pays that.

**Cost.** If the object never returns, later rebuilds omit up to its size of new lines. Their rows are `stale`.

**Remains.** A fall before cluster version 2 is not recorded, nor one of older lines at a rebuild that follows a longer retention without a
sample between the two.

**Test.** `TestObjectThatOneRebuildDropsAndTheNextListsCountsOnce`.
