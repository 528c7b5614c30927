# `admin verify` was quadratic in the objects of late lines

**Found by** an independent tester (a model), under load. For a large tenant, with 5 to 25 ms of bucket latency, it exceeded 90 s in two runs.

**Cause.** Each checked object was probed against every earlier one that overlaps it. Each round writes its late lines to small objects with long time ranges,
so their indexes and blocks were read again for every later object.

**Fix.** The verification keeps a hash of each entry of such small objects, and probes one only after a hash has matched. In the test, 256 objects took
10,174 range reads, and now take 1,536, which is 6 each.

**Tests.** `TestVerificationReadsEachOfManyOverlappingObjectsFewTimes`, and `TestVerificationFindsCopiesInCheckedObjects` for the result with and without the hashes.

**Cost.** Up to 1/16 of the memory budget, which is a million entries at 1 GiB. An object with over 1/64 of those, or for which no room is left, is probed as before:
finding copies in bounded memory takes repeated reads or temporary files. An object with a copy is decoded twice.
