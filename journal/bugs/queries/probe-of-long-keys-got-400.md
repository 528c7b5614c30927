# A count got 400 if it probed many blocks with long labels

**Found by** an independent tester (a model), on the core, by reading the code.

**How it showed.** A stream with 48 KB of labels had lines in 300 objects, and those lines were resent. Until the next compaction,
a count with one series as its result got "the result needs more than 4.8 MiB of memory" on small nodes.

**Cause.** The search for copies kept the first and the last key of every block of each object that it probed, and counted them
toward the limit on a result.

**Fix.** It keeps short bounds of those keys, as the other scans do. The rows of a block are still compared by their whole keys.

**Test.** `TestCountProbesManyBlocksWithLongKeys`.

**Cost.** None.
