# The fixed costs of a scan

## Problem

On `wide`, a numeric filter on a JSON field took 950 µs for each block of 5,200 rows, of which the field itself was 60. The rest was
parsing 104 shapes of 50 pieces (290), reading and verifying 310 KB of sections (140), opening the directory (110), ranking rows
and pieces (80), decoding the head (80), and passes over the rows. Searches for an ID or an absent word paid most of the same.

Times are warm CPU milliseconds of three nodes, on a shared machine at load averages of 20 to 130. Single runs vary by a fifth.

## Options

1. **A cache of parsed directories or decoded columns.** Not built. It would hide the cost only from repeated queries.
2. **A table from JSON paths to fields in each block.** Not built. It is the only design that could match a store of parsed
   fields with a margin, but it would store the rules of the parser, and cost encoder time.
3. **Mapping the disk cache into memory.** Not built. An I/O error becomes a signal, and the pages count as resident memory.
4. **Do only what the query needs, at each layer.** Chosen.

## What each change gained

Single runs. Changes in one row were not measured apart.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| Shapes reduced to the members that are read; timestamps and levels on demand; cached frames read lazily and by page; fields parsed on demand | `status >= 500` in JSON | 170 | 56 |
| | `unwrap` of metadata | 63 | 31 |
| Those, and no pass over the shapes if no match can span two pieces | UUID in JSON lines | 75 | 47 |
| An equality searches its own field, and decodes no ranks or timestamps | UUID as a field | 100 | 55 |
| `unpack` runs on shapes | `unpack` of unpacked lines | 8,450 | 71 |
| `line_format` runs for each distinct input | Filter on its output | 6,560 | 374 |
| The operands of `or` are tested one by one | Three fields | 572 | 103 |
| Only lines with U+212A or U+017F are rebuilt for `(?i)` | Two words in logfmt | 75 | 42 |
| A direct matcher for simple expressions | `regexp` with five groups | 4,310 | 1,470 |
| Radix sort, a bitmap of ranks, floats as one byte string | `quantile_over_time` | 921 | 220 |
| Fewer tasks for column scans | Trace ID in metadata | 23 | 17 |
| The same for label queries | `/labels` | 8.0 | 4.5 |
| Fewer copies of replies, none compressed within a node, no clock read for each line | Export, servers | 7,090 | 5,650 |
| Pages in result order without JSON | Export, client | 2,700 | 1,430 |
| Candidates outside the CBOR of a reply | Export, servers | 5,410 | 5,120 |
| A cold search for an ID fetches no codes or texts in advance | Share of the stored bytes read | 42% | 18% |

The first three rows include a faster Huffman decoder and batched rebuilding, which landed meanwhile. Page checksums, lazy nodes and
a new encoder together added 0.4% to the stored bytes.

## Result

Medians of three runs of `89cd3d5` with `GOMAXPROCS=6`, against one earlier run of each form of VictoriaLogs. They did not alternate.

| | `7bdbd10` | Compacted | VictoriaLogs; parsed | After the load | VictoriaLogs; parsed |
| --- | --- | --- | --- | --- | --- |
| Geometric mean of 33 queries | 157 | 52 | 340; 127 | 64 | 403; 152 |
| Numeric filter on a JSON field | 190 | 49 | 10,000; **31** | 94 | 9,950; **50** |
| Two filters | 232 | 61 | 9,370; **53** | 94 | 10,050; **74** |
| `unwrap` | 200 | 45 | 9,730; **44** | 53 | 9,620; **44** |
| Count by a field | 190 | 49 | 9,450; 99 | 52 | 10,300; 92 |
| UUID in 1.2 GB of lines | 84 | 40 | 18; 12 | 46 | 28; 16 |
| UUID as a field | 117 | 36 | 19; **11** | 43 | 27; **16** |
| Trace ID in metadata | 42 | 16 | 11; 10 | 18 | 13; 13 |
| Absent word | 27 | 10 | 5.5; 11 | 17 | 12; 17 |
| Count by `pod` | 18 | 10 | **4.0**; 14 | 12 | 8.8; 16 |
| `/series` | 37 | 12 | **4.8**; 16 | 13 | 12; 33 |
| Count by a `pattern` capture | 1,220 | 663 | 543; 535 | 688 | 620; 573 |
| `ringlog query` of all logfmt lines | 15,540 | 7,750 | **4,650**; 4,160 | 7,740 | 5,260; 5,300 |

Bold figures are those against which a target is missed.

Other queries, over a million lines of one format and over a tenth of them. Single runs.

| | `7bdbd10` | Now | A tenth |
| --- | --- | --- | --- |
| `\|~ "(?i)error\|fail"` | 163 | 114 | 18 |
| Three texts with `or` | 163 | 115 | 18 |
| ``\|~ `"status":5\d\d` `` | 852 | 506 | 57 |
| `\|= ip(…)` | 2,060 | 911 | 101 |
| Regular expression on a logfmt field | 396 | 226 | 37 |
| Three JSON fields with `or` | 572 | 94 | 22 |
| 1,000 lines after six stages | 310 | 128 | 84 |
| Filter after `line_format` | 6,560 | 313 | 45 |
| Count by the result of `label_format` | 222 | 90 | 19 |
| `topk` by a number | 376 | 241 | 57 |
| `quantile_over_time` by a field | 921 | 184 | 26 |
| `last_over_time` | 360 | 260 | 34 |
| `rate` by two fields, one nested | 213 | 102 | 19 |
| `bytes_rate` | 70 | 33 | 8 |
| `regexp` with five groups | 4,410 | 1,550 | 182 |
| `/detected_fields` | 68 | 41 | 40 |
| `/index/volume` | 62 | 37 | 10 |

On `varied` lines of 1.5 KB, one thread with cached files searches a block of 7 MB for an absent text or an ID in 60 to 95 µs at
best, and counts a common text in 200. A quiet service's block of 0.8 MB took 160 to 300, because its directory is larger.

## What failed, and what is left

- Pages of 5 MiB in place of 16 made an export no cheaper, and neither did another garbage collection target in the client.
- A loop without branches for reducing shapes gained nothing.
- Reducing a shape first returned the reduced text for a JSON path that selects an object. The fuzzer found it.
- Timestamps that were not loaded were at first an empty slice, which one loop took for the number of rows. No query reached
  it. They are now nil, so that slicing them fails.
- The profile of a field query is now flat, and its cost follows the number of blocks. Decompressing the directory is the largest item, at 13%.
- A query that reads nothing costs about 4.5 ms on three nodes, as much as the peer's whole count by `pod`.
- `pattern` and `regexp` still rebuild every line.
