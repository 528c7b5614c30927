# The cost of a byte in push decoding, merges and the final encoding

The aim was to halve each stage. Only [the compression of records and level 0](word-anchored-lz.md) and the decoding of JSON came near that.
All times are from a shared Zen 5 machine. Stage benchmarks of two binaries ran on one core, and repeat within about 4%.

## Result

`ringlog-bench` with forced compaction on seeds 72821 to 72823, which were not tuned to. Both versions ran at once on four cores, and
differ only in these changes and the new encoder. CPU seconds of all servers, with no wrong answer:

| Workload | Before | After | Saving | In the load stage | Stored bytes | Bytes between zones |
| --- | --- | --- | --- | --- | --- | --- |
| `varied-bulk`, 1,200,000 lines | 9.80, 9.09, 10.28 | 9.05, 8.50, 9.30 | 6 to 10% | 13 to 16% | 1.00x | 0.98x |
| `varied-long`, 200,000 | 13.99, 14.19, 13.64 | 13.46, 13.21, 12.72 | 4 to 7% | 8 to 15% | 1.00x | 1.022x |
| `varied-mixed`, 600,000 | 18.17, 16.60, 18.12 | 17.75, 16.08, 17.68 | 2 to 3% | 4 to 6% | 1.00x | 1.002x |

| Change | Gain by itself |
| --- | --- |
| JSON strings unescaped 64 bytes at a time | Decoding Loki JSON 1.67x |
| A loop without recursion or `json.Valid` for skipped JSON values | Decoding NDJSON 1.29x, and 2.1x with long lines |
| Keys of events excluded by their length too | A further 1.11x and 1.03x |
| One heap item for all cursors at a key, prefetched lines, key codes without branches | A flush of 500 `mixed` records 1.08 to 1.14x; long lines 1.02x |
| Prefetching the columns of a cursor when its stream starts | A further 1.07 to 1.09x, and 1.02x |
| Prefetching in `gatherSpans` | Final encoding 0.99 to 1.05x |
| The read-back compares lines where they were rebuilt | Within the noise. Its share of `varied-mixed` fell from 5.8 to 4.8%, in one profile each. |
| Prefetching a protobuf stream before the search for its labels | Body to record 1.06x on `bulk`, with the first row; otherwise none |

## What failed

| Attempt | Result |
| --- | --- |
| Gathering all fields in one pass over tiles of 64 lines, with a copy of the short ones | Final encoding 0.98 to 1.03x. The profile had suggested 15%, in cache misses. |
| `MADV_HUGEPAGE` on the heap | 1.03 to 1.06x, but the kernel refused to collapse the existing pages. Unproven, and not kept. |

Profile-guided optimization was not repeated after [its 2 to 3%](write-path-speed.md).

## Roofline

Cycles for each byte of a line, at the nominal 2.6 GHz, from one profile of each workload before these changes. The virtual machine has no
cycle counters. The limits are estimates from the instructions that each stage needs, at three for each cycle and without cache misses.

| Stage | `long` | `bulk` | `mixed` | Limit |
| --- | --- | --- | --- | --- |
| Push decoding | 6.4 | 7.4 | 15 | 2 |
| Record encoding | 12 | 9.1 | 18 | 2 |
| Final encoding | 23 | 14 | 27 | 6 |
| Its read-back | 9.8 | 6.5 | 12 | 2 |

The new encoder takes 2.5 to 3.5 of these cycles. The final encoding takes about twelve passes over each value, and no function has over
12% of it, so tuning cannot halve it.
