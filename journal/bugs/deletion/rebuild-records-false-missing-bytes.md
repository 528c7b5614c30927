# A rebuild that dropped nothing made later rebuilds omit usage

**Found by** an independent tester (a model), on billing. After a request that ended 4 days ago and a rebuild, the next rebuild omitted
1,000,000 current bytes.

**Cause.** If the first intact day advances by more than one between two samples, the earlier size is only an upper bound. The difference is
[recorded as dropped](second-rebuild-billed-restored-object.md), and never lapses.

**Fix.** An account carries the fall of today's and yesterday's lines apart from that of all retained days, and each applies only to timestamps
up to the day after the rebuild. The upper bound thus no longer reduces current lines.

**Remains.** It still reduces backdated lines between the samples around a later rebuild, which is [their open loss](rebuild-lost-backdated-usage.md).

**Test.** `TestRebuildThatDropsNothingAfterADeletionOmitsNoLaterLines` and `TestDroppedObjectReducesNoUsageOfLaterDays`.
