# Speed of the write path

## Problem

The first complete version took 49,000, 23,000 and 118,000 lines per CPU-second on `mixed`, `long` and `bulk`. The goal
is four times VictoriaLogs (three times on `long`), over all processes, with flush and compaction.

**Method.** `ringlog-bench --verify-each-stage=false` with three nodes on a 32-core AMD EPYC virtual machine. Figures
marked *quiet* are three alternating runs on an idle machine: the median, and the range in brackets. The others come from
`perf record -e cpu-clock -g` over all processes on a shared machine, where the same code varies by up to 2x. There, a
cost was divided by that of decoding and encoding the pushes in the same profile, which repeats within a few percent.

## Result

| Lines per CPU-second, quiet | `mixed` | `long` | `bulk` |
| --- | --- | --- | --- |
| Tag `baseline` | 49,300 (46,900 to 49,400) | 22,600 (21,700 to 24,100) | 118,100 (114,600 to 126,800) |
| Changes 1 to 6 | 62,800 (62,700 to 64,800) | 32,700 (31,500 to 33,800) | 145,800 (136,600 to 149,200) |
| Changes 1 to 7 | 65,000 (64,600 to 69,800) | not repeated | not repeated |
| VictoriaLogs, two runs on the shared machine | 15,700 and 16,200 | 9,300 and 9,500 | 42,600 and 44,300 |
| Changes 1 to 6, alternating with those | 62,100 and 63,900 | 31,200 and 33,700 | 151,300 and 153,300 |

That is 3.8 to 4.1, 3.3 to 3.6 and 3.4 to 3.6 times the peer: `long` meets its goal, `mixed` is at it without a margin,
and `bulk` misses it. Stored bytes are 0.28, 0.22 and 0.49 times the peer's, and grew by at most 0.7%.
On an idle machine with another processor, the ratios were higher; [docs/performance.md](../../docs/performance.md) has them.

At 280,000 lines/s, which is 70% of what 16 clients reach, with one of three nodes killed, push p99 is 20.0 ms (18.9 to
20.4, quiet). It was 62 ms in one run on the shared machine.

## Changes

| | Change | Gain by itself |
| --- | --- | --- |
| 1 | A forced compaction merges a tenant's level-0 sections of all partitions straight to the final form, on the tenant's owner. Before, each partition published first, and one node merged everything again. | Compaction of `mixed`, quiet: 21.1 to 16.5 CPU seconds, and 4.7 to 3.5 s |
| 2 | `GOMAXPROCS` follows the load, from 4 up. | `mixed`, quiet, against `GOMAXPROCS=32`: 58,400 (56,800 to 62,300) to 65,000 (64,600 to 69,800), at the same throughput |
| 3 | The object store takes a Go mutex around changes of its directory, and the client parses its credentials file once a second instead of for each request. | Threads spinning on the kernel's directory lock took 6% of `mixed`, and the file 0.5% |
| 4 | Commit and flush buffers are sized once and reused, WAL segments have 16 instead of 32 MiB and are recycled sooner, and wide merges read larger ranges. | `bulk`: 25.7 to 21.7 CPU seconds for 2M lines, single runs with 8 MiB segments |
| 5 | A replica skips the scan for a flush batch while nothing can be due. | The scan took 3.8% with 7-line pushes |
| 6 | The split encoder compares a line with the edges that were last taken, and tokenizes only after a mismatch. | Building the graph: 33% less, which is 6% of `bulk`. Sizes within 0.3% on eight Loghub files. |
| 7 | Flushes and merges do not yield while processors are idle, and the read-ahead shrinks in steps of an eighth. | 4 to 6% of `bulk`, single profiles |

Changes 2 to 7 together raised 7-line pushes from 10,900 (10,800 to 11,200) to 14,900 (14,300 to 15,200), quiet.

**Why the processor count matters.** With 32 processors and 1.5 cores of work, every goroutine that becomes runnable
wakes a thread, and each processor holds its own copy of every pooled encoder. A fixed `GOMAXPROCS=4` cut the CPU time
of the load by 20%; 2 gained no more and lost 30% of the throughput, and 1 was worse than 32. A fixed count would cap
searches, so the count doubles above 65% utilization, and three running scans or merges get all cores at once.

**Why buffers matter.** On these virtual machines the first touch of a page can cost more than compressing it. Page
allocation took 10 to 22% of `bulk`, and depends on what the host has reclaimed.

## What failed

| Idea | Result |
| --- | --- |
| A branch-free tokenizer with bitmaps of byte classes, and a hash lookup for every edge | Same output, but up to 40% slower. I had blamed mispredicted branches. It executes more instructions, and change 6 won by executing fewer. |
| Holding records for 1 or 2 ms, to share a message between pushes | Nothing on `mixed`. With 7-line pushes, 2 ms saved 5% and lost 22% of the throughput. The send queue and the 4 ms group commit already batch, and HTTP is the largest part of the rest. |
| A timer slack of 500 µs, against the runtime's monitor thread, which takes 3% | 7% less CPU in the load, and 28% less throughput |
| Profile-guided optimization | 2 to 3%, for 3.5 CPU-minutes of compilation and a binary file that goes stale |

A second round tried to close the gap on `bulk`, and gained nothing. Four versions at a time ran side by side, three
times, so that each had the same neighbors. A cell is the change in lines per CPU-second against the unchanged version.

| Idea | `bulk` | `mixed` |
| --- | --- | --- |
| MinLZ without Huffman coding, for records and level 0 | −13 to −15% | 0 to +1% |
| No Huffman coding below 24 KiB, which covers a record's stream keys | Not run | +1 to +2%; not kept, since records are larger |
| Record blocks of 60 KiB, so that a flush decodes less at once | −2 to −4% | Not run |
| Level-0 blocks of 1 MiB | −13 to −16%, all of it in the final merge | Not run |
| Final blocks of 512 KiB | −2%, and 3% more stored bytes | Not run |
| 48 instead of 128 MiB of garbage between collections, for fewer page faults | 0 to −2% | 0 to −1% |
| Split encoder: predict a node's more frequent edge, and fewer loads in filling columns | −2 to +1% | Not run |

Copying a record's blocks into the level-0 object was not built. A push of `bulk` spans 41 ms, and a new one with the same
24 streams begins about every 2 ms. So even blocks of one stream overlap in time, and a sorted section cannot hold them.

## Record codec

`go run ./experiments/codecs -block-bytes 44000` has the size of a `mixed` push. zstd makes blocks 11% smaller than
MinLZ on all three workloads, for 1.6 to 1.9 times the encoding time and twice the decoding time. On `mixed` that is
12 bytes on each of two copies between zones, for about 1.6 µs, or 10% of the whole path. At $0.02 per GB and $0.04 per
core-hour, the bytes cost about 25 times the CPU time. Records stay MinLZ, because CPU time is the goal and a cluster in
one zone pays nothing for bytes. A cluster that pays for them would gain from zstd, and there is no switch for it yet.

## Roofline and the remaining gap

Microseconds per line, as *measured / limit*. Measured is one profile on the shared machine. The limit is an estimate:
the stage's bytes and messages at the speeds of a pinned, idle core. The split encoder's limit on `long` is its own time.

| Stage | `mixed` | `long` | `bulk` |
| --- | --- | --- | --- |
| HTTP | 1.8 / 0.4 | 2.2 / 0.6 | 0.2 / 0.1 |
| Decode the push | 1.5 / 0.6 | 2.3 / 1.0 | 0.8 / 0.3 |
| Encode the record | 1.8 / 0.6 | 3.1 / 1.7 | 0.9 / 0.5 |
| Replicate | 1.9 / 0.2 | 2.4 / 0.5 | 0.4 / 0.1 |
| Three WALs | 1.0 / 0.8 | 1.4 / 1.1 | 0.3 / 0.1 |
| Flush | 2.1 / 1.2 | 3.6 / 2.7 | 1.1 / 0.8 |
| Final merge | 1.2 / 0.6 | 2.9 / 1.0 | 0.4 / 0.3 |
| Split encoding | 1.7 / 1.4 | 4.6 / 4.6 | 1.4 / 1.4 |
| Object store, both ends | 1.1 / 0.4 | 2.8 / 0.8 | 0.5 / 0.3 |
| Scheduler, collector, rest | 2.9 / 0 | 4.1 / 0 | 0.6 / 0 |
| **Total** | **17.0 / 6.2** | **29.3 / 14.0** | **6.6 / 3.9** |

On `mixed` the gap is the cost of a push, not of its bytes: HTTP, replication and the scheduler take 0.8 ms a push. On
`bulk`, half is the three compressions of each line. The next large step is a level-0 section that keeps the large blocks of
its records unmerged, which would remove most of the flush. It needs sections whose blocks overlap in time.

## Other formats

Server CPU per 340-byte line until the acknowledgement, with one client and one stream; single runs.

| Lines per push | JSON | JSON with gzip | OTLP JSON |
| --- | --- | --- | --- |
| 1,000 | 4.2 µs | 5.4 µs | 5.0 µs |
| 10,000 | 2.1 µs | 2.8 µs | 4.0 µs |

`ringlog push` takes 0.38 s for 200,000 lines and 3.6 s for 2,000,000. Nothing here was changed.

## Background compaction

Neither change was measured at scale; tests cover their logic.

- One paced job compacts about 20 MB/s of lines, by estimate, and the largest production tenant sends 25 times that. A
  tenant now gets one job for each 8 MiB/s of its baseline, each on its own owner and with its own sorted runs, and a node
  runs one job for each core. Each is still paced to a quarter of a core. The final merge of a day's remainder is one job.
- On real machines, one publication of 1 GiB made a sorted run that spanned 15 minutes, and a search of all streams over
  10 seconds read most of it: 42 GB in 150 s. Publishing now cuts time slices of 32 MiB, which join no tier for 3 hours.
  Keeping them until the day ends would make a query of one service open thousands of runs for each day.
