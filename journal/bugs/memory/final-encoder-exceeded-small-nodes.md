# Rounds and compaction took small nodes above their memory limit

**Found by** an independent tester (a model), on storage.

**How it showed.** At `--memory-limit 256MiB`, one large tenant with late JSON lines took nodes to 269 MiB, and to 408 MiB with
resends and faults.

**Cause.** The encoder of a final block of 8 MiB needs about 80 MiB, but the reservation of a merge was capped at 24 MiB on such a
node. Each time window of a round also had a writer and a probe batch of its own.

**Fix.** The size of a final block and of a probe batch follows the memory limit: 2 MiB at 256 MiB, and 8 MiB at the default. A
merge with several open outputs closes the largest when they together exceed half of its memory.

**Test.** `TestFinalBlocksFitTheMemoryOfASmallNode`. The tester's load now peaks at 202 MiB.

**Cost.** Nodes below about 900 MiB write smaller final blocks, which compress less.
