# Paging through ties of many objects with long labels exceeded the memory limit

**Found by** an independent tester (a model), who tried an [earlier fix](../queries/paging-through-ties-with-long-keys-got-400.md).

**How it showed.** 800 pushes each had 20 streams with 45 KB of labels on one timestamp. One query with `skip=8000` took a node of
256 MiB to 476 MiB. Before that fix it got 400, although other layouts exceeded the limit then too.

**Cause.** The merge keeps one block open for each source whose keys span the current stream. Such a block has 32 or more long keys.
The task counted only the first and last key of each block, and reserved memory for one block.

**Fix.** The task reserves the keys of its open blocks before it opens the next. Beyond the limit on a result, it discards the entries of
the current key range, and halves that at a first or last key of a block. If the range has no such cut, the query gets 400. An open
block allocates memory only for its selected keys, which are those that the merge counts. The query above now gets 400 in under 2 s,
at a peak of 201 MiB.

**Test.** `TestMergeCountsTheKeyMemoryOfPartlySelectedBlocks`.

**Cost.** A query whose open blocks have more keys than 15% of the memory limit is slower or refused, even if the node had the memory to spare.

**The 400 was fixed later.** Since cursors replaced `skip`, such a merge has one stream, so its open blocks need none of their keys. From 7/8 of the limit on, it decodes each block that it opens,
and frees its key table and fetched frames. The decoded lines still count toward their own limit. `TestTiesAreMergedFromBlocksWhoseOtherKeysExceedTheMemory` got the 400 before, and
`TestMergeOfOneStreamThatReleasesItsKeysEqualsNaiveMerge` checks the entries.

**Left.** The unflushed pushes of one stream and timestamp each travel to the merge with their key, and get 503 beyond half of the limit, until their flush.
