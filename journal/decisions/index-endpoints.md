# Volumes and cardinalities

## Problem

Logs Drilldown opens with `index/volume` over every stream of a tenant, and Grafana's editor sends `index/stats` while the
user types. Neither may cost a scan of the lines, or memory that grows with the number of streams.

## Options

| Option | Result |
| --- | --- |
| Volume as `sum by (…) (bytes_over_time(…))` | Not built: exact, but it decompresses every line |
| Volume from block heads, which hold the length of each entry | Chosen. Unmerged copies are [found and subtracted](../bugs/queries/statistics-counted-copies.md) |
| Also from the index alone, for a block with one service in one step | Chosen. It serves label names and values with a selector on `service_name` too |
| Count streams in a set of hashes | Replaced: at 56 bytes a stream, it would reach the 19 MiB result limit of a 256 MiB node near 350,000 streams |
| Count streams and label values with the 8,192 smallest hashes | Chosen. At most about 150 KB for each count; it gave 232,287 for at most 230,000 streams |

## Measurements

One tenant with 230,000 streams and 3 million lines (4.5 GB), on three nodes of 256 MiB. The machine had 32 cores and a load
average from 45 to 147, so small differences mean nothing. Median of three requests, in milliseconds.

| Request | Level-0 objects, heads only | Level-0 objects, with the index | Compacted, with the index |
| --- | --- | --- | --- |
| `index/volume` by `service_name` | 463 | 340 | 9 |
| `index/volume` by `pod` | 2,027 | 1,897 | 827 |
| `index/volume_range` by `service_name` | 489 | 430 | 247 |
| `labels` with `{service_name=~".+"}` | 482 | 408 | 29 |
| `label/pod/values`, 6 MB | 1,024 | 1,332 | 526 |
| `index/stats` of all streams | 379 | 472 | 185 |
| `detected_labels` of one service | 48 | 56 | 14 |

The index was expected to help before compaction too, and hardly did. The compacted objects were not measured with heads
only; `index/stats`, which reads the same heads, indicates about 185 ms. Grouping by a label with 230,000 values is bound by
map operations, on the workers and again on the coordinator.
