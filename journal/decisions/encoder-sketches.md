# Sketches from the encoder, and search prefixes

**Problem.** In the production burst, one service has 175,000 blocks in 45,000 objects of 15 minutes. [Sketches](block-sketches.md) came from the second to fifth search of a block, and left the
memory after five idle minutes, so the first searches of an incident opened every block. A phrase of known words passed every sketch, and each search opened each object's index.

**The limit.** Testing a sketch takes about four cache misses, or 0.4 µs: 0.07 CPU seconds for that service. Opening a block takes 70 µs and more: 12 s.

## Each change by itself

`BenchmarkIncidentSearches`: 90 objects of 32 MiB of lines, 592,000 lines of the searched service, three nodes in one process on one core. No search reuses a result, and no rare text repeats.
CPU milliseconds are the mean of 60 searches, in three alternating runs. Other work on the machine moved all figures of a run by up to a factor of 2.

| | Common | Rare | Absent word | Absent phrase | Trace | Histogram | Filter |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, with the sketches that searches built | 34, 42, 46 | 5.1, 8.6, 10.1 | 0.8, 1.8, 2.0 | 15, 22, 26 | 1.9, 2.9, 4.1 | 3.0, 6.0, 7.0 | 29, 37, 50 |
| Anchored, still built by searches | 49, 48, 46 | 10.6, 10.8, 9.6 | 2.1, 2.1, 2.2 | 17, 14, 17 | 3.5, 2.4, 3.5 | 6.5, 4.6, 6.5 | 46, 34, 48 |
| Now, but without phrase filters | 48, 55, 46 | 7.5, 9.3, 5.5 | 1.4, 1.4, 0.7 | 18, 22, 17 | 2.9, 3.6, 2.5 | 6.7, 8.8, 4.0 | 51, 51, 44 |
| Now, but opening each index | 50, 45, 58 | 9.1, 6.9, 8.4 | 1.9, 2.0, 2.0 | 1.8, 2.1, 1.8 | 3.4, 3.7, 3.5 | 6.0, 5.2, 6.9 | 49, 42, 49 |
| **Now** | 36, 46, 51 | 4.4, 5.2, 7.9 | 0.8, 0.6, 1.3 | 0.6, 0.6, 1.2 | 1.5, 1.4, 3.3 | 3.3, 3.7, 7.6 | 36, 40, 51 |

The phrase filter gains a factor of 20, and the list by service one of 1.5 to 2. The anchors alone gain nothing measurable here: they cut the false positives, which were already few in these formats.
The encoder's main gain is the first search, which these means hide. No sketch helps the common text or the two counts.

`BenchmarkManyObjects` has 45,000 small objects on 20 nodes. An absent word takes 0.29 CPU seconds, or 6.4 µs an object: 1.9 in the worker's cache and sketches, 1.5 in messages, and the rest in the
coordinator's listing and the garbage collector. That is four times the limit. The messages and the listing need work in the coordinator, not in the sketches.

**Encoding** (`BenchmarkSearchPrefix`, lines of 1.5 KB) took 7.8, 7.1 and 7.2 µs a line without sketches, and 8.7, 7.6 and 7.7 with them: **0.5 to 1 µs**, most of it for phrases. The sketches have 8.5 bytes a line, and the rest of
the prefix 21, beside 221 stored. They are built during the verification of a block, which has just decoded its texts.

## Without the bodies

| GETs of one search, one run | Common | Rare | Absent word | Trace | Histogram | Filter |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing cached | 356 | 347 | 297 | 206 | 95 | 360 |
| Only the prefixes | 206 | 40 | 0 | 6 | 0 | 13 |

| Way to keep a prefix | Result |
| --- | --- |
| Free the other ranges of the object's file | Rejected. It needs a system call of Linux, and a read or a write that races with it sees zeros. |
| A second file with a copy of the prefix | Chosen. It costs an eighth more space. Erasure selects both files by the object's key. |
| Evict the prefixes of all tenants last | Rejected. Those of one large tenant would displace everything of the small ones, so the order holds within a tenant. |

## Blocks without a sketch

After a restart, and for labels, searches still build sketches. A counter for each block became a random choice of one search in four, which has the same mean and no state. It needs only the frames that a
sketch reads to be cached, where all were required before. Such a sketch has no phrase filter, which needs the rebuilt lines. Recent objects leave an incident's range within 15 minutes.

**A first filtered count stays at 65 ns a line**, or 260 µs a block. Its profile is flat: a third narrows the tree to the paths of a match, a fifth finds the rows, a fifth decodes the heads, and a sixth parses the directory.

**Not done.** A fifth of the absent trace IDs pass the sketch of access lines. The cause was not examined.
