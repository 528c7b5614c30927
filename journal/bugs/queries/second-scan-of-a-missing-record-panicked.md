# A second scan of a missing record made a query panic

**Found by** an independent tester (a model), on a recorded check of all promises.

**How it showed.** A log query without filters got 500 when it was delayed across a flush while clients resent pushes. 7bdbd10 did
not have this bug.

**Cause.** If its first rows contain copies, a task scans its sources twice, and reported a flushed record as missing twice. Since
470c634, the coordinator overwrites the index of a missing record, and then read the overwritten one.

**Fix.** A reply names each missing record once.

**Tests.** `TestRecordDisappearsFromASearchOverCopies`.
