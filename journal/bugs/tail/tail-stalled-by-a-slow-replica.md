# One slow disk stalled a tail with late lines

**Found by** an independent tester (a model), on an attempt to fix the [repetition of a divided retry](tail-repeated-a-divided-retry.md). No release has that code.

**Symptom.** Each sync of one node took 100 ms. A tail of 6,000 lines/s, of which 5% were 30 s late, lagged by up to 46 s instead of 1 s.
A tail of an unordered backfill closed with "the tail cannot keep up".

**Cause.** A replica with a slow disk answers listings before it has the newest records, so the tail marked most pushes as possibly lost. The mark stayed
until the flush. For each page with a late line, the tail ran one query for every marked push that contained its timestamp, serially.

**Fix.** The attempt is undone. A cache of those queries would still need one for each push, and would not remove the
[false drops](tail-dropped-late-lines-after-a-resend.md).

**Test.** `TestLateEntryNeedsNoLookupForEachPushOfASingleReplica`, in which one late line within 30 such pushes took 32 listings.

**Cost.** The repetition of a divided retry is a known issue again.
