# A count of a burst stays on the tables, and its coordinator does little for each object

## Problem

In [the production run of 94c957e7](../measurements/full-size-with-slices.md), counts of the largest tenant took 1.3 s at the median
before the burst, 99% failed in it, and the final count timed out. These causes follow from its metrics and profiles:

| Observation | Cause |
| --- | --- |
| At the baseline, two counts a second took 3.7 cores in the profiles of 113 nodes, three quarters of that on records | The time was waiting: three serial fan-outs, each as slow as its slowest node |
| Of the first 160 counts, 11 found a table unavailable, 9 lost a record, and 1 was refused | A table had 500 ms to answer. The comparison then ran if at most 512 objects overlapped the records, whatever their millions of entries. Such counts held the class's 8 permits |
| In the burst, 14 attempts a second found a table unavailable, and 0.014 were answered | After 15 s of those, every count ran the comparison. Its cells, and their replans, took 13% of the owner's CPU time |
| A lost record restarted the whole count | The tables need a base of their own root |
| The final count timed out | Each worker has slices of all times and streams, so a probe sent it every fingerprint. The coordinator encoded those serially, once for each task |

Reading the code found three more. A hedge waited as long as one node needs to fetch all stored bytes of a task: 320 s for a
worker's 800 slices. A scan had 1,100 tasks, of which 256 ran at once, on 28 of the 126 nodes. And from 1,300 records in any
partition, a listing failed and was repeated with reserved memory.

## Decisions

| Change | Commit | Effect by itself |
| --- | --- | --- |
| A transient failure selects the comparison only up to 512 objects and 262,144 entries. A larger count waits up to 20 s and then gets 503, or is divided by time if its rows exceed a table's memory | `1e3553a0` | Not measured at full size. `ringlog_querier_table_counts_total{result,next}` shows it |
| After a lost record, only the checked objects of the new root are added to the base | `1e3553a0` | The same |
| Queries share the sections of each manifest leaf, in its order and with their worker. Tasks carry them as differences, in binary | `8111a465` | See the table below |
| If the fingerprints cost more to send than the heads to fetch, 128 objects that are adjacent in time go to one worker | `214eecec` | See the table below |
| A hedge waits for the fetches of one substitute, and for a sixteenth of those if it reads no lines | `2cbc0116` | 320 s became 0.2 s for a histogram and 3 s for a scan, by calculation |
| Cached matches keep only the labels that the count reads | `2cbc0116` | See the table below |
| A scan has at most 256 tasks, evenly on all nodes | `740ce112` | 252 tasks instead of 1,100, by calculation |
| From 16M compared entries before the horizon, other nodes each coordinate 8M or more, by time | `7e5b488e` | Only its results are tested. One coordinator takes about 1.5 µs for an entry |

The benchmarks are in `internal/query`, and run all nodes in one process on one CPU, so a figure is the CPU time of the whole
cluster. The versions before and after ran at the same time on two CPUs of a shared, busy machine, three times.

| Benchmark | Before | After |
| --- | --- | --- |
| `HistogramOfManySlices/all`: 51,000 checked objects | 602, 719, 876 ms | 253, 282, 309 ms |
| `HistogramOfManySlices/filtered`: its refresh | 467, 504, 666 ms | 168, 187, 251 ms |
| `ManyObjects`: a search for an absent word, for each of 45,000 objects | 7.0, 7.5, 8.4 µs | 3.7, 4.5, 4.9 µs |
| `IncidentSearches/filter-refresh`: 90 slices of 32 MiB, whose first count takes 52 ms | 1.9, 2.0, 2.5 ms | 0.9, 1.4, 1.5 ms |
| `CountOfUncheckedSlices`: 400,000 unchecked entries on 64 nodes | 6.3, 7.1, 7.2 s | 0.8, 0.9, 1.1 s |
| The same with 1.6M entries | 85 s, in one profile on more CPUs | 6.2, 6.7, 9.1 s |
| The same with 6.4M entries | Not run | 17.5 s, in one run |

In one profile, the coordinator had about 80 ms of the histogram, mostly in cache misses of its passes over the objects. So its work
is still linear in their number, at about 1.5 µs each.

## Not built

| Option | Reason |
| --- | --- |
| Lists of objects as deltas from a worker's previous list | It needs state for each pair of owner and worker, and a resend after each miss. The stateless list takes about 25 bytes for an object, and is encoded by the tasks' goroutines in parallel. A delta would save that, but not the worker's lookups, which are most of what remains |
| Totals of summaries on the owner | They serve only a repeated service and alignment, and half of the benchmark's histograms have any of 100 alignments. The records need the fan-out to all nodes anyway, so it would save an estimated third of a core and no wait |
| Partition tasks for counts | A count fixes its root before it sends rows, so a task would have to list records that replicas have already released. The owner's part is 40 ms for 120,000 records besides their listing (`BenchmarkCountOfManyRecords`) |
| Sharing digests with the flusher | A record lives about 4 s, in which a service gets 0.7 histograms. The flusher hashes merged rows, which would have to be mapped back. Hashing is an estimated 2 cores of the mix |
| Sketches of records | Building one reads every byte. In its 4 s, a line gets an estimated three searches at most, which share it decompressed |

**Wrong guess.** The first benchmark of unchecked slices gave 20 objects the same timestamps in each stream, without origins. It was
dominated by copies with equal fingerprints, each of which is sent to every source that has one. Coarse clocks have origins, so that was left.
