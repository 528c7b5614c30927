# Paging through ties of many objects exceeded the memory limit

**Found by** a developer (a model), who looked for the mistake of [the long labels](paging-through-interleaved-long-keys-exceeded-memory.md) elsewhere.

**How it showed.** 400 pushes, each flushed alone, had 20 streams with a line of 40 KB on one timestamp. Six clients that used `skip`
took a node of 256 MiB to 411 MiB. One client took it to 182 MiB, and to 252 MiB with 1,000 pushes.

**Cause.** The merge keeps the decoded lines of one block for each source whose keys span the current stream, and reserved one block.

**Fix.** The scanner sums the decoded lines and metadata of its open blocks. The task reserves them, so large merges wait for one
another. Above 30% of the memory limit the query gets 400. The six clients now get that, at a peak of 193 MiB.

**Test.** `TestMergeOfTiesRefusesDecodedLinesBeyondItsMemory`.

**Cost.** The single client above is refused too, although its node had the memory to spare. A full cache would leave less.

**Still open.** The 400, for the reasons in the other file. The blocks of a compacted day do not overlap, so a compaction ends it.
The test above has it as an expected failure, and `TestMergeOfTooManyUnflushedTiesSucceedsAfterTheirFlush` the 503 before a flush.
