# A faster line codec: a trie of patterns, batches, and Huffman segments

## Problem

In the profile of 30 one-core machines, shredding was 11% of all CPU, its read-back check 5.6%, and rebuilding lines for searches and
probes 9%. [The first version](line-codec.md) had concluded that no single pass was left to cut.

The unit of work is a value, not a byte: 4 MiB of `varied` lines have 300,000 to 600,000 values in about 300 nodes. Encoding took 90 ns
for each, and decoding 32. A count of the necessary steps (match, gather, parse, entropy-code) gave about 100 instructions a value and 175
a list item, or 80 million for such a block, against 330 million. So 4x was the limit, before mispredicted branches and cache misses.

Times are CPU time on a shared Zen 5 machine with a load of 40 to 130 on 32 cores, where they vary by 2x. Old and new code alternated in
one process, 3 to 41 times, and a factor is the ratio of the medians. It repeats within about 5%. *Old* is commit 7bdbd10.

## Options

| For | Option | Result |
| --- | --- | --- |
| Splitting | Branch-free tokens for a whole field, as in simdjson | Estimated at 75 instructions for each word, also a constant one. Not built. |
| | **A trie of the known patterns**, with the lexer only for new ones | About 32 for each variable, the check of the literals included. Bitmaps end a value in 10 cycles, where classifying in place would take 28. |
| Rebuilding | One call for each value | 32 ns a value |
| | **One call for each node and batch** | 10 to 14 ns. One path serves one row and all rows. |
| Integers | Bit packing | Random access, but 16 to 28% larger in the prototype |
| | **Huffman segments of 180 values** | 0.5% larger. `huff0` cannot decode a part, so this is our own code. |
| The check | Sample it, or verify only the tree | Would miss the rare line that it exists for. It still compares every byte. |

## Result

Microseconds for a block / factor over *old*, as geometric means over four formats or eight files. The searches include `Open`, and
also gained from the lazy nodes of the same hour.

| Block | Ratio, old / new | Encode | All rows | 1% of rows | One row | Absent word | Absent trace ID |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `varied-long`, 8 MiB | 6.85 / 6.79 | 39,500 / 2.3 | 12,300 / 2.4 | 1,630 / 2.2 | 390 / 3.0 | 79 / 1.3 | 69 / 1.5 |
| `varied-bulk`, 8 MiB | 6.82 / 6.86 | 42,200 / 2.0 | 13,100 / 3.0 | 1,810 / 1.8 | 340 / 2.1 | 66 / 1.4 | 68 / 1.6 |
| `wide`, 8 MiB | 7.92 / 7.98 | 24,700 / 2.2 | 8,400 / 2.9 | 1,050 / 1.8 | 290 / 2.7 | 29 / 1.2 | 29 / 1.2 |
| `varied`, 500 KiB | 5.81 / 5.65 | 3,730 / 1.7 | 820 / 1.9 | 170 / 1.5 | 110 / 1.6 | 41 / 2.1 | 35 / 2.4 |
| `varied`, 100 KiB | 4.47 / 4.42 | 1,350 / 2.3 | 270 / 1.7 | 80 / 1.3 | 70 / 1.3 | 38 / 1.8 | 37 / 2.1 |
| Loghub, 0.2 to 0.6 MB | 19.8 / 19.1 | 1,220 / 1.8 | 320 / 1.7 | 95 / 1.2 | 48 / 1.3 | 17 / 1.5 | 17 / 1.6 |

The minimum of 12 values for a shape then still applied from 128 KiB. It now applies from 512 KiB.

A whole final write (`BenchmarkWriteFinal`: merge, heads, metadata, check), with both binaries running at once. Medians of three:

| Fixture | ns a line, old / new | Bytes a line, old / new |
| --- | --- | --- |
| burst | 21,700 / 9,400 | 206.4 / 208.2 |
| bulk | 5,660 / 2,670 | 63.6 / 63.2 |
| OTLP | 5,470 / 2,500 | 55.0 / 55.0 |
| mixed | 5,470 / 3,300 | 72.8 / 73.5 |
| streams | 22,000 / 14,200 | 253 / 257 |
| A tenant with several services: 44 KB | 19,300 / 3,960 | 158 / 159 |
| 88 KB | 18,200 / 3,690 | 136 / 140 |
| 220 KB | 12,500 / 10,700 | 102 / 104 |
| 480 KB | 10,700 / 7,500 | 83.8 / 84.4 |
| 1.7 MB | 8,400 / 6,200 | 75.2 / 76.9 |

## What each change gained by itself

| Change | Gain |
| --- | --- |
| Batches, with an assembly copy loop, and segments | All rows 1.9x, 1% of them 1.7x |
| The trie, with spans gathered for one child at a time, and vector loops for digits and keys | Encoding 1.9x |
| Batches of 64, 128, 256, **512** KiB | 0.79, 0.91, 1, 1.07. Short loops cost more than cache misses. |
| Times and long numbers in batches; vector gathers | All rows 1.1x, on Loghub 1.35x |
| Prefetching the values of a field | Encoding 8 MiB 1.1x |
| JSON arrays validated in assembly | Long JSON lines 1.09x |
| Prose and letters matched in assembly | Loghub 1.05x |
| Ranks of a few rows by counting | One row 1.4x, 1% 1.1x |
| No trial compression of small blocks | It took 26 to 32% of their time. At 66 KiB, Loghub grows by up to 10%, random prose by 20%, and random lines of 6 bytes by 47%. |
| MinLZ below 64 KiB for each of up to three services | 4.9x, for 1 to 3% more bytes on `varied` |
| Metadata rebuilt in batches | OTLP from 1.6x to 2.2x of *old* |
| A directory without entropy coding | Searches of 800 KiB 1.1x, for 1.6% more bytes |
| A shape needs 12 values, not 4; no splitting below 400 bytes | Searches of 800 KiB 1.15x and 1.05x, for 0.5% and 0.3% |
| First bytes of inline texts | Absent trace ID 1.26x, and 2x on long JSON lines |
| Compressing random texts that reach 70%, if they are 1/256 of the lines | Bulk 1.4% smaller, and its order ID search 0.75x as fast |
| Dictionary codes that count from the newest entry | Metadata of bulk 3.6% smaller |

## What failed

| Attempt | Result |
| --- | --- |
| A scalar comparison before the vector one, to resolve mispredictions sooner | 0.97x |
| Copying 16 bytes instead of 32 | 0.97x |
| Higher thresholds for dictionaries; a sparser hash table; branch-free decoding of codes | Within 3% |
| 32 values for a node instead of 8 | 1.27x at 100 KiB, for 8% more bytes |
| Huffman codes from a gain of 1/40 instead of 1/16 | 0.1% smaller |
| 256 failed steps for any value | Random punctuation took 4.8 times as long as *old*. With a budget by length, and one attempt to add a pattern, it takes 1.9 times. |

The profile is flat again: the trie has 12 to 25%, and no other function of the encoder has over 6% on blocks below 1 MB. Blocks of 0.2 to
2 MB with several services gain least, since a third of their lines has a new shape.

**Stored bytes are missed.** Bulk needed 1.8% fewer and got 0.7%. OTLP needed 7% and got none. The guess was that its trace IDs repeat,
but the lines of a trace lie in different services. Of its 55 bytes, 32 are random IDs. Dropping the line lengths would save 1.1, and coding a
number as an exponent and a mantissa an estimated 1, both at the price of slower queries.

## Version 3

The figures above are from the first form of this codec (3a9f2a9), which changed version 2 in place and could not read released data.

| Problem | Decision |
| --- | --- |
| Reading version 2 | A copy of the old reader would need a second search and field API. The trees are the same, so one reader has a few branches instead. |
| The old encoder stored times inside lists relative to the timestamps. The new reader passed no rows below a list, and would have returned wrong lines without an error. | It passes them. No golden file had that, or a column of over 65,536 values, so `v2-large.sections` was added, from the released encoder. |
| Segmented planes would have entered heads, indexes, footers, summaries and partial aggregates under their old versions. | Only shredded frames use them. All other frames, and thus records, keep their format. |
| Version 1 lines need the timestamps, which are now decoded on demand. | Their decoder loads them. |
| `varied-long` took 1.033 times the bytes, with a limit of 1.03. | zstd for small blocks, the first guess, saved 0.1%. Entropy-coding the directory until the other sections are 12 times as large, not 3, saved 1%. |
| Short lines in a small block could exceed zstd. | The trial compression stays below 64 KiB. |

The released encoder also wrote over 1,500 random blocks, 12 generated ones of up to 8 MiB, and Loghub. The new reader rebuilt and searched
them all correctly. Loghub takes 1.015 times the bytes in all, and its worst file, Zookeeper, 1.040.

*Old* is now the preceding commit. Three runs each, on a busy shared machine. `BenchmarkWriteFinal`, alternating, in CPU ns a line:

| Fixture | Old | New | Ratio of medians |
| --- | --- | --- | --- |
| bulk | 4,496, 4,509, 6,183 | 2,306, 2,355, 2,564 | 1.9 |
| burst | 14,440, 18,814, 22,717 | 9,962, 10,725, 11,290 | 1.8 |
| mixed | 5,557, 7,008, 7,501 | 3,387, 3,585, 4,052 | 2.0 |
| OTLP | 3,182, 4,147, 5,028 | 1,867, 1,876, 2,252 | 2.2 |

`ringlog-bench` with forced compaction and seeds 8401 to 8403, both versions at once. CPU seconds of all servers, with no wrong answer:

| Workload | Old | New | Saving | Stored bytes |
| --- | --- | --- | --- | --- |
| `varied-mixed`, 600,000 lines | 22.6, 22.9, 20.0 | 20.9, 21.2, 18.8 | 6 to 8% | 1.018 to 1.020x |
| `varied-long`, 200,000 | 21.0, 19.3, 17.1 | 18.2, 17.0, 14.9 | 12 to 13% | 1.026 to 1.028x |
| `varied-bulk`, 1,000,000 | 17.5, 14.1, 13.4 | 13.4, 11.8, 11.1 | 16 to 23% | 0.992x |

Old data is cheaper to read than before. Elapsed time over that of the old reader, on 4 MiB of `varied-long`:

| Data | All rows | 1% of rows | One row | Absent word | Absent trace ID | Frequent text |
| --- | --- | --- | --- | --- | --- | --- |
| Version 2 | 0.76 | 0.75 | 0.89 | 0.68 | 0.63 | 0.83 |
| Version 3 | 0.61 | 0.47 | 0.42 | 0.70 | 0.62 | 0.86 |

**Queries did not read by page** until [reads became cheap](evaluator-speed.md). With `ScanOptions.FindLocal` set from the disk cache, the 33 queries of `wide` took a geometric mean of
27.6 warm CPU ms on compacted data, against 25.9 without, in one run each. The probable cause is that the cache now gives each read a
goroutine, an `open` and a copy, so that it survives a stalled disk. The page checksums are stored, so using them needs no new version.
