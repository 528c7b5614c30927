# A second rebuild billed a restored object again

**Found by** an independent tester (a model), on the [previous fix](rebuild-lost-backdated-usage.md). An object was missing at one rebuild and
restored before the next. The usage was 2,000,000 for 1,000,000 bytes.

**Cause.** The meter took all growth across a rebuild for new lines, and forgot the fall across the earlier one.

**Fix.** An account carries each fall, and the growth across later rebuilds first pays that.

A fall cannot always be measured: before cluster version 2 no field stores it, a pending request or a longer retention leaves the sizes
incomparable, and removed lines that the rebuild lists again can mask it. A second tester and a fixer (models) billed an object twice in four such ways.
Such a fall now counts as unbounded, for the timestamps up to the day after that rebuild.

**Cost.** If the object never returns, or its size is unknown, later rebuilds omit new lines with those timestamps. Their rows are `stale`. Before
cluster version 2, only a tenant's first rebuild counts any lines between its two samples.

**Test.** `TestObjectThatARebuildDropsInTheFirstClusterVersionCountsOnce`, `TestObjectWhoseLossRemovedEntriesMaskCountsOnce`,
`TestObjectThatARebuildDropsBeforeTheEndOfACanceledRequestCountsOnce`, `TestObjectThatOneRebuildDropsAndTheNextListsCountsOnce`, `TestObjectThatARebuildDropsDuringACanceledRequestCountsOnce` and
`TestObjectThatARebuildDropsAfterALongerRetentionCountsOnce`.
