# Metric queries counted a resent push twice

**Found by** two independent testers (models), on the storage path and on the core: storage/S1 and history/H1.

**How it showed.** Without any fault, `count_over_time` gave 33,000 for 32,000 lines, until compaction merged two sorted runs.

**Cause.** `selectBase` adds a run to the base, whose members are never compared, if it has more entries than everything that it
overlaps. It counted the overlapping *objects*, so a run B that overlapped only the small last object of a larger run A passed,
and so did A. Every test had runs of one object.

**Fix.** Each unchecked run counts whole, with its whole time range. Two overlapping runs would then each have to be larger than
the other.

**Tests.** `TestBaseObjectsShareNoEntry` (property test; it failed at seed 7) and `TestResendBesideADividedRunCountsOnce` (a run
divided at the object size of a 256 MiB node; it gave 3,120 for 3,110).

**Cost.** The smaller of such runs is now compared by fingerprint, like any other overlapping run.
