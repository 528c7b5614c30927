# A second rebuild billed a restored object again

**Found by** an independent tester (a model), on the [previous fix](rebuild-lost-backdated-usage.md). An object was missing at one rebuild and
restored before the next. The usage was 2,000,000 for 1,000,000 bytes.

**Cause.** The meter took all growth across a rebuild for new lines, and forgot the fall across the earlier one.

**Fix.** An account carries each fall, and the growth across later rebuilds first pays that.

A second tester found that no fall was recorded while an open-ended request was pending, since no whole day was then intact. A measurement now
also has the size of all listed lines (key 8 of the unreleased format 2). Its fall is recorded whenever the retained sizes cannot be compared,
as also after a longer retention. Lines that were removed between the two samples then count as dropped too.

**Cost.** If the object never returns, later rebuilds omit up to its size of new lines. Their rows are `stale`.

**Remains.** A fall before cluster version 2 is not recorded.

**Test.** `TestObjectThatOneRebuildDropsAndTheNextListsCountsOnce`, `TestObjectThatARebuildDropsDuringACanceledRequestCountsOnce` and
`TestObjectThatARebuildDropsAfterALongerRetentionCountsOnce`.
