# A full record of removals omitted unrelated imports from the usage

**Found by** an independent tester (a model), on billing. After five edits of 30 stream retentions, 1,000 of 1,001,000 bytes were billed. After an expiry and the loss
of 130 objects, an import between their ranges was not billed.

**Cause.** The 129th element made the root join its two oldest ones into a range of all streams. Each edit adds an element for each rule whose exemptions change.

**Fix.** It joins the two elements of one selector with the least gap, and keeps their common exemptions.

**Remains.** A root of bounded size must join something. Over 128 distinct selectors still give a range of all streams, and the rows are `stale`.

**Tests.** `TestFullRemovalRecordJoinsTheDeletionsOfOneQueryFirst` and `TestFullRemovalRecordJoinsTheNearestRangesFirst`.
