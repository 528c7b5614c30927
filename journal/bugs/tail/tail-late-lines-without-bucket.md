# A tail dropped late lines while the bucket was down

**Found by** an independent tester (a model), on the live tail.

**Symptom.** A tail that had sent 130,000 lines reported new lines with older timestamps as dropped while the bucket was down. Current lines came 11 s late.

**Cause.** For every entry among evicted timestamps, the tail asked the store for other copies, although its log of pushes could exclude most.

**Fix.** An entry is new if its timestamp lies in no push with an evicted entry. That needs no read. An entry inside such a push still needs
the bucket: without it, the entry is reported as dropped, and the failed read delays the tail. That has no fix in bounded memory, since only the
store can tell such an entry from a copy. Any summary of fixed size is equal for two large sets of sent lines, of which only one has the entry.

**Attempt.** Failing the read until the bucket returns also withheld a current line that was pushed after the late one, and a tail whose reads fail
closes after a minute. That replaces one reported line by the loss of the whole tail for the outage, so it was undone.

**Tests.** `TestFollowerNeedsNoBucketForALateEntryBetweenEarlierPushes`. `TestFollowerReportsALateEntryWithinAnEarlierPushWithoutTheBucket` asserts the report.

**Cost.** A page with an entry among evicted timestamps sorts the log of pushes.
