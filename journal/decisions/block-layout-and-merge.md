# Block layout and the merge

**Problem.** The mean stream has one line per flush, so keys, timestamps and identity are a per-line cost that rivals
the compressed line. One merge must serve thousands of such sources, and also a few sources of long runs.

Figures are from `go test ./internal/block -bench . -cpu 1`: 334-byte lines, 8 labels, nanosecond timestamps, one
tenant. The machine was shared (load average 15 to 80 on 32 cores), so sizes are exact and times vary by up to 2 times.

| Per line | 1 line a stream | 10 lines a stream | Long runs | 7-line pushes |
| --- | --- | --- | --- | --- |
| Sources of the flush | 700 | 700 | 34 | 6,000 |
| Encode the record, ns | 1,171 | 1,120 | 616 | 1,314 |
| Merge only, ns | 1,117 | 1,129 | 142 | 2,904 |
| Flush (merge, MinLZ, index), ns | 3,285 | 1,603 | 537 | 3,447 |
| Compact by copying, ns | 1,060 | 143 | 31 | 230 |
| Count from heads, ns | 195 | 39 | 20 | 63 |
| Final form: all / heads / index, bytes | 51.2 / 14.4 / 2.7 | 42.0 / 7.8 / 0.4 | 37.4 / 4.1 / 0.03 | 43.7 / 8.7 / 0.8 |

## Layout

The alternatives in this list were rejected by reasoning, and not built.

- **Columns are byte planes with their own entropy tables.** Varints inside the compressed keys would mix random
  timestamp bytes into the keys' Huffman table, and bit packing pays for each outlier. A constant column takes 2 bytes
  or a few more, so the head of one push of 3,000 evenly spaced lines of one length is under 80 bytes.
- **Arrival and origin are stored once per push and block.** They cannot be dropped after a merge, because a later merge
  needs them to order ties.
- **Line lengths are in the head.** They give exact bytes for any time range, and tell most ties apart without a body.
- **The index lists, for each name, the blocks where every stream has it.** Postings for a missing label would take
  names × blocks. A parsed index is flat arrays: 19 allocations, and 36 bytes a stream with a unique pod name.

## Merge

Two heaps: by key for sources that wait at later streams, and by timestamp for those at the current one. A source emits
all rows before the next source's timestamp at once. An unopened block takes part with its lower bound, which gives lazy
opening and the test for copying. Ties across sources are sorted by the identity fields of the head, and only groups
that agree in all of them are compared by content. A fully duplicated source costs 470 to 880 ns a distinct line.

| Change, measured by itself | Effect |
| --- | --- |
| Decode pushes, positions and occurrences on demand | Counting long runs: 29 and 38 ns before, 13 and 15 ns after. No clear change with 1 line a stream, where keys dominate. |
| A pooled open-addressing table for index terms, instead of a map | No measurable gain in time: term lookup is about a sixth of the flush profile before and after. The guess that the map was the cost was wrong; it is probably cache misses. Kept, because it reuses its memory. |
| Cut inside a stream relative to the size that passed the target | A fixed limit of 1.5 times the target split small streams when one 1 MiB block passed both. A compaction test found it. |

**Remaining cost.** With thousands of small sources, the profile is key comparisons (23%), decompression (13%) and
gathering entries (15%) from blocks that exceed the CPU cache. Offset-value coding in a tournament tree would avoid most
key reads, and was not tried.

**Known limit.** All entries of one stream that have one timestamp in several sources are in memory at once, with their
blocks. Time is O(n log n), and a test covers 200,000 such entries, but that memory has no bound of its own.
