# Many copies of one push on one timestamp stalled the flush of all tenants

**Found by** an independent tester (a model), on the fix of [late-retry-among-equal-timestamps.md](../queries/late-retry-among-equal-timestamps.md), which caused it. No release has it.

**Symptom.** One tenant sent the same 20,000 lines on one timestamp 1,000 times. `admin flush` took 27 s instead of 0.7 s. On SIGTERM the nodes did not
finish their flush, and with new disks up to 18 of 20 other tenants had lost their lines.

**Cause.** A merge takes such entries in batches, and each batch read all other copies of its entries. The work was quadratic in the number of copies.

**Fix.** The merge reads the copies of an origin once for all batches. If each attempt has the same sum of entry hashes, it keeps only the first and the last
arrival. Otherwise, as for entries with a fine clock or a part of a push, it reads them once more and keeps these for each entry. Flushes, rounds, compaction
and searches share this merge. With 1,500 copies, `admin flush` and the stop each took 0.2 s, and no line was lost (one run each).

**Tests.** `TestMergeOfManyCopiesOnOneTimestampOpensEachBlockABoundedNumberOfTimes` has equal, alternating and partly overlapping pushes.
`TestFilteredMergeOfManyTiesEqualsReference` and `TestMergeRemovesACopyWithTheSameArrivalAndAnotherPosition` check the results.

**Cost.** Among over 4 MiB on one stream and timestamp, a copy in another batch is recognized by 128 bits of its SHA-256 digest instead of its bytes. An origin with unequal
attempts holds 40 bytes and a map's overhead for each distinct entry. Beyond 65,536 entries, large tables are evicted, so large pushes
that alternate, and of which some source has only a part, can be read repeatedly.
