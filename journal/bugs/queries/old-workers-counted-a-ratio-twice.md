# During the upgrade, a ratio counted lines twice

**Found by** an independent tester (a model), on the core. It was a regression of 596b67c5, which no release had.

**How it showed.** Through an upgraded node beside two of b4d8a7ee, the filtered numerator of a ratio was 1,112 to 1,304 instead of 1,108, after one late line.

**Cause.** A query with two range functions now cuts its time range at the first unflushed record. Workers of b4d8a7ee do not cut their cached matches at the end of a
cell, so both parts counted the end of an object that spans the cut.

**Fix.** Before cluster version 2, a task with an object that outlasts its cell uses no cached matches. That also covers counts in parts.

**Test.** `TestObjectThatOutlastsACellUsesCachedMatchesOnlyFromClusterVersion2`, which failed without the fix.

**Cost.** Such tasks scan their objects until `finalize-upgrade`.
