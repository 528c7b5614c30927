# The density of records

## Problem

Two copies of each record cross zones, and those bytes cost more than the CPU time of the whole write path. Lines per CPU-second come
first, though, so a denser encoding can only be a setting.

## Options

Bytes of one line, without its labels, and encoding time in µs. Each push of the varied workloads is one block. Single runs on a busy machine.

| Codec | 30 lines | 120 lines | 120 long lines | 700 lines of 24 streams |
| --- | --- | --- | --- | --- |
| MinLZ `SuperFastSIMD`, as in `5dcd682` | 178, 0.8 | 142, 0.7 | 597, 2.5 | 118, 0.6 |
| **`FastestSIMD`, the default** | 161, 1.2 | 127, 0.9 | 508, 3.3 | 105, 0.7 |
| `BalancedSIMD` | 153, 2.2 | 121, 1.5 | 485, 6.6 | 102, 1.3 |
| `SmallestSIMD` | 148, 26 | 114, 12 | 451, 69 | 92, 14 |
| zstd, better | 145, 9.3 | 115, 3.9 | 462, 22 | 94, 4.9 |

In a cluster, `SuperFastSIMD` changed the CPU time of `varied-mixed` by −2 to +3%, and sent 9% more bytes. No byte codec gains much, so
`--dense-records` uses the final encoding, with its read-back check. Whole records, from `BenchmarkEncodePush`, medians of three runs:

| | `small` | `varied-mixed` | `varied-long` | `varied-bulk` | `otlp` |
| --- | --- | --- | --- | --- | --- |
| Default | 222, 3.1 | 171, 2.1 | 551, 5.8 | 118, 1.3 | 136, 2.1 |
| Dense | 210, 4.7 | 154, 3.7 | 482, 23 | 74, 5.9 | 59, 2.9 |

## Bytes between zones

On 100 nodes, `test-scale` sends 1,130 bytes a line between zones, and 900 more within them, mostly forwarded bodies. The release has no such
metric. From its record size and its forwarding to any zone, it sent an estimated 1,880. That gives 0.60 times the release, and 0.53 with
dense records, against a target of 0.5. A dictionary for each tenant would help small pushes, but must be as durable as its records, and was not built.
