# Performance on regular lines

This was the performance page of `5dcd682`. Its figures do not hold on other data and searches; see
[the benchmark's entry](../decisions/trustworthy-benchmark.md).

![Lines per CPU-second of VictoriaLogs, the baseline and Ringlog, with the roofline](performance.svg)

## Method

```sh
bin/ringlog-bench --workload mixed --verify-each-stage=false --suite
bin/ringlog-bench --workload mixed --verify-each-stage=false --suite --system victorialogs
```

[Benchmarking](../../docs/benchmarking.md) defines the workloads and the figures. The machine is an otherwise idle virtual machine
with 32 AMD EPYC cores (family 25) and 126 GiB. Commit `b7e4271`, the [baseline](baseline.md) and VictoriaLogs
1.52.2 ran one at a time, alternately, three times each, with default settings and the same data. No answer was wrong.
Figures are medians, with the range in brackets.

CPU time covers all server processes, with the object store, the flush and the compaction to the final form. Ringlog has
three nodes and syncs three replicas. VictoriaLogs has one copy, and does not sync before its reply.

## Targets

| Target | Result | Status | Bottleneck of a miss |
| --- | --- | --- | --- |
| 4x the peer's lines per CPU-second on `mixed` | 5.0x | Met | |
| 3x on `long` | 4.2x | Met | |
| 4x on `bulk` | 4.2x | Met without a margin: one run had 3.9x, and another machine 3.4 to 3.6x | Three compressions of each line |
| At most 0.5x the peer's stored bytes on `mixed` and `long`, and 0.7x on `bulk` | 0.28x, 0.22x and 0.49x | Met | |
| At most 0.5x the peer's CPU time, warm, for 5 searches on 3 workloads | 11 of 15 | **Missed** | Tracing each line of a split block that has a match |
| The same for warm latency | 5 of 15 | **Missed** | The same, and tasks of 16 MiB: a search of 176 MB keeps only 4 to 9 cores busy |
| The same for cold CPU time | 8 of 15 | **Missed** | Page faults of new buffers |
| The same for cold latency | 10 of 15 | **Missed** | The same, and reads from the object store |
| Substring scan of plain blocks at 1 GB per CPU-second | 1.2 to 1.9 | Met | |
| Scan of split blocks for rare text at 4 GB per CPU-second | 4.2 to 7.7 | Met for blocks; a whole search **misses** it on `mixed` (2.6) | Heads, which hold the keys of many small streams |
| Incident search p99 of 300 ms during a tenfold burst | 143 to 211 ms on one machine; 0.4 to 0.5 s [on 100](scaling-measurements.md#a-burst-with-faults) | Met on one machine, **missed** on 100 | Waiting for the slowest of up to 24 one-core workers |
| Push p99 of 50 ms at 70% of the peak, with a node killed | 18.9 to 20.0 ms | Met | |
| First 1,000 lines of a service over 30 days in 1 s | 201 to 288 ms | Met | |

## Ingestion and storage

| | `mixed` | `long` | `bulk` |
| --- | --- | --- | --- |
| **Lines per CPU-second**, Ringlog | 68,300 (65,800 to 68,500) | 37,000 (36,000 to 38,000) | 168,600 (165,900 to 179,900) |
| VictoriaLogs | 13,600 (13,500 to 13,700) | 8,800 (8,700 to 9,400) | 40,000 (39,300 to 42,500) |
| Ratio; the range is that of pairs of runs | 5.0 (4.9 to 5.0) | 4.2 (3.9 to 4.4) | 4.2 (3.9 to 4.5) |
| Ratio to the baseline | 1.42 | 1.62 | 1.33 |
| **Stored bytes per line**, Ringlog / VictoriaLogs | 53.6 / 190.0 | 122.3 / 549.1 | 47.6 / 96.3 |
| **Lines per second** with 16 clients | 408,000 / 359,000 | 331,000 / 220,000 | 2,141,000 / 1,035,000 |
| **Peak RSS** of one node, highest run | 340 MiB / 2.5 GiB | 313 MiB / 1.7 GiB | 268 MiB / 2.1 GiB |

The ratio depends on the machine. On a shared one with 32 cores of family 26, two pairs of runs of a slightly earlier
commit gave 3.8 to 4.1, 3.3 to 3.6 and 3.4 to 3.6. Machines with fewer cores were not compared.

The host's other guests matter too. Three later runs of commit `beeac1e` on a new idle virtual machine, without the peer,
gave 61,400 to 70,400 on `mixed` and 138,800 to 169,100 on `bulk`. Run side by side on `bulk`, the measured commit and a
later one differed by at most 3%.

### Roofline

The roofline is an estimate: each stage's bytes and messages at the speeds of a pinned, idle core of family 26.

| Microseconds per line | `mixed` | `long` | `bulk` |
| --- | --- | --- | --- |
| HTTP, and decoding the push | 1.0 | 1.6 | 0.4 |
| Encoding the record | 0.6 | 1.7 | 0.5 |
| Replication and three WALs | 1.0 | 1.6 | 0.2 |
| Flush | 1.2 | 2.7 | 0.8 |
| Final merge and split encoding | 2.0 | 5.6 | 1.7 |
| Object store, both ends | 0.4 | 0.8 | 0.3 |
| **Roofline** | **6.2** | **14.0** | **3.9** |
| **Measured** | **14.7** | **27.0** | **5.9** |
| Remaining gap | 2.4x | 1.9x | 1.5x |

On `mixed` and `long`, much of the gap is the cost of a push rather than of its bytes: HTTP, replication and the Go
scheduler. On `bulk`, half of the time is compression: for the record, for level 0 and for the final form.
[The journal](../decisions/write-path-speed.md) has the profile by stage, and what was tried.

## Search

Each search covers all compacted lines of the largest tenant, without a result cache: 176 MB on `mixed`, and 1.1 GB on
`bulk`. *Cold* is the first search after a restart, with a warm page cache. A cell is Ringlog / VictoriaLogs in ms, their
ratio, and in brackets the ratio of the worst pair of runs. Bold ratios miss the target of 0.5.

| Workload | Search | Warm CPU | Warm latency | Cold CPU | Cold latency |
| --- | --- | --- | --- | --- | --- |
| `mixed` | Substring | 131 / 299 = 0.44 (0.44) | 22 / 38 = **0.58** (0.59) | 300 / 670 = 0.45 (0.53) | 48 / 146 = 0.33 (0.38) |
|  | Regex | 177 / 319 = **0.56** (0.62) | 28 / 40 = **0.69** (0.73) | 370 / 660 = **0.56** (0.60) | 64 / 140 = 0.46 (0.49) |
|  | Newest 1,000 | 240 / 1,168 = 0.21 (0.23) | 65 / 122 = **0.53** (0.62) | 660 / 2,060 = 0.32 (0.52) | 169 / 280 = **0.60** (0.79) |
|  | JSON field | 389 / 1,489 = 0.26 (0.30) | 42 / 77 = **0.55** (0.60) | 590 / 1,980 = 0.30 (0.33) | 85 / 226 = 0.38 (0.39) |
|  | Count by label | 42 / 108 = 0.39 (0.41) | 11 / 24 = 0.47 (0.52) | 100 / 170 = **0.59** (0.71) | 26 / 68 = 0.38 (0.40) |
|  | Rare word | 69 / 71 = 0.97 (1.24) | 16 / 18 = 0.86 (0.97) | 470 / 190 = 2.5 (2.7) | 103 / 74 = 1.39 (2.0) |
| `long` | Substring | 94 / 161 = **0.59** (0.61) | 17 / 25 = **0.68** (0.69) | 180 / 380 = 0.47 (0.55) | 36 / 106 = 0.34 (0.34) |
|  | Regex | 131 / 184 = **0.71** (0.74) | 20 / 26 = **0.76** (0.79) | 230 / 450 = **0.51** (0.59) | 46 / 111 = 0.41 (0.43) |
|  | Newest 1,000 | 165 / 860 = 0.19 (0.22) | 67 / 134 = **0.50** (0.65) | 520 / 1,880 = 0.28 (0.29) | 148 / 286 = **0.52** (0.53) |
|  | JSON field | 241 / 755 = 0.32 (0.35) | 26 / 42 = **0.61** (0.63) | 350 / 1,270 = 0.28 (0.32) | 60 / 192 = 0.31 (0.33) |
|  | Count by label | 24 / 116 = 0.21 (0.25) | 13 / 21 = **0.61** (0.74) | 50 / 150 = 0.33 (0.33) | 22 / 59 = 0.37 (0.43) |
|  | Rare word | 56 / 64 = 0.87 (1.05) | 15 / 16 = 0.92 (1.08) | 340 / 150 = 2.3 (2.8) | 76 / 58 = 1.31 (1.90) |
| `bulk` | Substring | 612 / 2,436 = 0.25 (0.27) | 53 / 264 = 0.20 (0.20) | 2,370 / 2,890 = **0.82** (0.88) | 202 / 355 = **0.57** (0.75) |
|  | Regex | 952 / 2,622 = 0.36 (0.38) | 68 / 291 = 0.23 (0.25) | 2,930 / 3,200 = **0.92** (1.05) | 204 / 370 = **0.55** (0.60) |
|  | Newest 1,000 | 46 / 1,082 = 0.04 (0.06) | 28 / 246 = 0.11 (0.12) | 110 / 1,290 = 0.09 (0.11) | 50 / 285 = 0.18 (0.18) |
|  | JSON field | 2,256 / 4,624 = 0.49 (0.49) | 115 / 711 = 0.16 (0.16) | 4,290 / 4,920 = **0.87** (0.95) | 258 / 773 = 0.33 (0.37) |
|  | Count by label | 26 / 22 = **1.18** (2.0) | 7.1 / 6.5 = **1.09** (1.29) | 70 / 40 = **1.75** (2.3) | 15 / 11 = **1.31** (1.58) |
|  | Rare word | 278 / 25 = 11.1 (16.3) | 39 / 10 = 3.9 (5.6) | 1,920 / 80 = 24.0 (41.0) | 208 / 25 = 8.4 (10.7) |

**Rare words** have no target. VictoriaLogs has Bloom filters for words, and Ringlog scans. They tie when warm on `mixed`
and `long`; on `bulk`, Ringlog takes 11 times the CPU time, and 24 times when cold. The count by label on `bulk` takes
about 7 ms in both systems, and its miss was not profiled.

### Scans

GB of lines per CPU-second. The rows for blocks are from `go run ./experiments/codecs -block-bytes 1048576` on the shared
machine: the best of three runs, and in brackets a later run at a load average of 70.

| | `mixed` | `long` | `bulk` |
| --- | --- | --- | --- |
| Plain blocks, a word in 1% of the lines | 1.2 (1.0) | 1.9 (1.1) | 1.3 (1.2) |
| Split blocks, a rare word | 4.2 (2.5) | 4.2 (4.2) | 7.7 (6.1) |
| Split blocks, a word in 1% of the lines | 1.9 (1.0) | 3.0 (3.6) | 2.5 (2.2) |
| Split blocks, a word in half of the lines, later run only | 0.6 | 1.6 | 1.3 |
| Whole warm search over all processes: substring / rare word | 1.3 / 2.6 | | 1.8 / 4.0 |

### Thirty days

One service of a tenant with 1,000,000 streams and 15,000,000 lines, cold, with 50 ms of object store latency: the first
1,000 lines took 201 to 288 ms, 12 to 18 range reads and 4.3 to 4.7 MB. These are single runs of
`go run ./experiments/longrange` on the shared machine; [the journal](../decisions/long-range-search.md) has the method.

## Latency under stress

Three runs each of commits `c70d239` (burst) and `beeac1e` (killed node). The last column has three runs of `b7e4271` with
longer durations, on a machine that other work overloaded, at load averages of 60 to 150 on 32 cores.

| p99, ms | Idle machine | Overloaded machine |
| --- | --- | --- |
| Incident line search during a tenfold burst | 180 (177 to 188) | 224, 347 and 2,230 |
| Level histogram during that burst | 157 (143 to 211) | 195, 347 and 2,666 |
| Push at 280,000 lines/s, which is 70% of the peak, with one of three nodes killed | 19.6 (18.9 to 20.0) | 35, 102 and 2,943 |

```sh
bin/ringlog-bench --workload test-scale --nodes 10 --objstore-latency 20ms --burst 10 \
    --noise-start 10s --duration 55s --incident-rate 6 --from 10s
bin/ringlog-bench --workload mixed --rate 280000 --lines 0 --duration 20s --fault kill:2@10s --from 10s \
    --read-rate 0 --incident-rate 0 --probe-rate 0
```

That burst lasts only 45 s, and gives 135 samples of each search. [Bursts and isolation](../../docs/isolation.md) has a burst of
300 s on 30 machines, where the searches miss the target.

## Compression of real logs

Raw over stored bytes for 2,000 lines of each of eight [Loghub](https://github.com/logpai/loghub) sources, as whole objects
with heads and index, from `go run ./experiments/codecs -block-bytes 1048576 FILE...`.

| Codec | Android | Apache | HDFS | Linux | OpenSSH | OpenStack | Spark | Zookeeper |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Split, the final form | 14.0 | 37.0 | 7.4 | 14.9 | 22.8 | 16.4 | 18.3 | 18.9 |
| zstd | 11.5 | 14.3 | 5.3 | 13.8 | 13.0 | 11.5 | 12.9 | 10.8 |
| MinLZ, for recent data | 9.2 | 11.5 | 4.7 | 10.1 | 10.3 | 10.2 | 9.7 | 9.5 |

Splitting has a price on such short lines: a block that has a match is searched at 0.5 to 2.5 GB per CPU-second, up to
4 times slower than with zstd. A block without the word is rejected at 2.4 to 13 GB per CPU-second.
