# A tail reported the lines of large pushes as dropped after it had sent them

**Found by** an independent tester (a model), on the live tail.

**Symptom.** Without a fault, `ringlog tail` printed every line of pushes with 60,000 lines, and then reported most of them as dropped.

**Cause.** A tail that reads a push again proves that it has sent it by the digest of the stored entries. It read those with one log query,
which ends at 50,000 entries, so the digest of a larger push never matched.

**Fix.** `FindIdentities` reads the push in pages and keeps only the identities. The tail keeps the last proven push for its further pages.

**Test.** `TestFollowerRecognizesAPushThatExceedsTheLimitOfAQuery`.

**Cost.** A tail holds 8 bytes for each entry of one push.
