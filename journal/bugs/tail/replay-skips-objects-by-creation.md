# A replay skipped objects that were created after a clock correction

An independent tester (a model), on histories, suspected this from the code, and a test confirmed it.

**Cause.** A replay skips objects that were created over a minute before its next arrival. After a backward correction, a compaction puts arrivals of the
old time in objects with an earlier creation time. A second snapshot, or a second resume, then omitted them.

**Fix.** The bound no longer advances with the pages, and a tail that opened before a correction lowers it to that correction.

**Cost.** Such a tail's replays list the objects since the correction, until its position has passed the old time.

A compactor whose time is behind [needed a further fix](nodes-kept-different-times.md).

**Test.** `TestResumeFindsArrivalsOfTheOldTimeInObjectsThatWereCreatedAfterACorrection`.
