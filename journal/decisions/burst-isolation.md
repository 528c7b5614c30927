# Bursts and isolation on one-core machines

The first run on 30 one-core machines refused 1,637 pushes of a tenfold burst, and a third of the level histograms
timed out after 60 s. Runs with ten processes on one machine had shown neither. [Isolation](../../docs/isolation.md)
describes the machines. Every figure is one run, other changes to the write and search paths landed between runs, and
several rows combine changes, whose separate gains are then unknown. Latencies are p99 in ms.

## The burst

| Version, each adding to the one above | Refused | CPU ratio | Push | Line search | Histogram |
| --- | --- | --- | --- | --- | --- |
| 25 MB/s for each partition: 9 nodes (150 s) | 1,637 | 1.32 | 2,187 | 16,315 | Timeouts |
| 8 MB/s: 27 nodes (100 s) | 0 | 1.58 | 151 | 1,842 | 9,276 |
| Flushes yield to the network; hedged pushes pick one partition; duplicates found in one pass (90 s) | 0 | 1.32 | 100 | 1,368 | 3,012 |
| Previews; flushed records stay readable; flushes of 32 MiB; an aggregate cache (70 s) | 0 | 1.26 | 76 | 849 | 814 |
| Timelines instead of that cache; earlier hedges; larger first round (140 s) | 0 | 1.33 | 83 | 1,074 | 1,337 |

- **Shard size.** There is one partition for each node, so a partition has one core, not three. The whole cluster
  sustains 12 MB/s a node here. The price of 8 MB/s is that a default tenant lists 6 partitions instead of 3.
- **Duplicates.** 1.5% of forwarded pushes were hedged, and the two copies went to different partitions, where no flush
  drops them. Finding them took 85% of the histogram's CPU. The arrival time now seeds the choice of partition, and
  level 0 went from 1.004 to 1.001 copies. The one-pass merge was later replaced by [timelines](level-histogram.md).
- **Previews.** The guess was stalls of the process; a watchdog found three over 100 ms in 30 node-minutes. Traces
  showed tasks that ended after 35 ms and whose replies arrived after 400: 20 tasks each sent up to 1,000 lines of 1.5 KB
  to one coordinator. A large result now comes as timestamps first. That adds a round trip, and the median rose from 406
  to 495 ms while the tail fell.
- **Replans.** Twelve partitions flushed about once a second in all, and each flush made running queries plan again.
- **An aggregate cache** kept a leaf's last partial with its list of sections, and reused the panes before the first
  changed source. It was exact in a differential test, but needs aligned steps, and timelines had been built meanwhile.
  It was removed. The last two rows do not show that timelines are faster, and the runs differ in length.
- **Unsolved.** A dead node is replaced after 60 s, and the fenced placement then publishes gigabytes at once. Histograms
  took up to 5.6 s for the next 70 s. The second round, below, paces that publish.

`round_robin` and `least_loaded` tie again. `off` refused nothing, against expectation: 29 MB/s fits in a partition
whose three nodes have little else to do. At twice the rate, `off` refused 7% of the pushes and `least_loaded` none.

## Heavy queries: in-process units or a low-priority process

A burst and 100 heavy queries. Quiet pushes took 39 to 63 ms.

| Version | Neighbors' push, p50 and p99 | Freshness | Burst tenant's line search | Heavy queries completed |
| --- | --- | --- | --- | --- |
| Scans yield each millisecond; half of the queries hit the series limit | 31, 302 | 693 | 4,540 | 192 in 60 s |
| A higher series limit; scans paced to a third | 46, 243 | 797 | 7,411 | 318 in 60 s |
| Merging and evaluation yield, and are paced | 26, 170 | 431 | 2,270 | 315 in 60 s |
| A backlog is paced to a ninth on a busy machine (chosen) | 21, 145 | 279 | 851 | 102 in 40 s |
| A second process, `--roles querier` under `nice -n 19`, unpaced | 25, 157 | 383 | 3,096 | 169 in 40 s |

Pacing first gained almost nothing, because the guess that scans were the problem was wrong. A profile showed half of
the CPU in the coordinator, which merged and evaluated 100,000 series without a checkpoint. On one machine with 15
processes, those checkpoints alone cut the neighbors' pushes from 163 to 46 ms.

The separate process completes two thirds more heavy queries at about the same push latency, which is a real advantage.
But it needs a second memory budget, still leaves coordination and record scans in the main process, and puts every
tenant's small searches at the lowest priority. In-process units stay the default; the other design needs only flags.
Neither reaches twice the quiet latency. The likely cause, not isolated, is that the tunnel carries a scan's reads at a
higher priority than either process.

## Overload

| Version | Offered lines/s | Goodput by 10 s window, thousands | Failed attempts | Copies in level 0 |
| --- | --- | --- | --- | --- |
| Load is the process's CPU time | 270,000 | 245, 248, 233, 242, 244 | 26 | 1.026 |
| Load includes the machine's | 740,000 | 366, 202, 199 | 13,589 | 1.229 |
| A saturated node repeats a refusal | 740,000 | 347, 235, 220, 254 | 503 | 1.042 |

The process used 0.3 of a saturated core, so the shedder never saw saturation and acted only at a latency of 1 s. Load
now counts the machine's idle time, and saturation must last 2 s so that a flush refuses nothing.

A node outside a tenant's shard forwarded every body, only to have it refused. Those bodies share connections with
records, which timed out and were sent again. Repeating the refusal for half a second removed most of that.

The start of an overload was still slow (see below). Tenants count as within their baselines until they have spent half of their
allowance, and the limit falls by a fifth for each round trip, which by then takes seconds.

## Second round: nine throttled processes

Each node is pinned to one core, with a cgroup quota of a third of it and a load meter that is scaled to that quota. There
is no tunnel. Other jobs kept the machine at a load average of 40 to 120, so small differences mean nothing.

### Overload

`--rate 40000 --duration 30s --burst 10 --burst-tenants 30 --hot-streams 0 --noise-start 5s` offers 270,000 lines/s.
Latencies are those of tenants within their baselines, in the worst 5 s window. The backlog is the CPU time of the final flush.

| Version | Freshness, maximum | Push | Goodput by 5 s window, thousands | Backlog |
| --- | --- | --- | --- | --- |
| Shedder only, two runs | 16.2 s, 16.4 s | 9,281, 5,331 | 124, 127, 152, 125, 132; 95, 182, 107, 115, 129 | 15 s, 10 s |
| A window of 200 ms for bursting tenants | 3.2 s | 812 | 185, 147, 151, 156, 152 | 9 s |
| 100 ms, and the shedder ignores saturation | 7.3 s | 383 | 181, 204, 177, 222, 194 | 20 s |
| 200 ms, with shares for scans and flushes | 1.4 s | 845 | 164, 149, 114, 121, 127 | 2 s |
| 100 ms, no saturation signal, shares for all | 0.9 s | 505 | 130, 153, 148, 157, 153 | 5 s |
| The same, with shares only above 90% load | **8.7 s** | 8,406 | 47, 98, 131, 144, 136 | 4 s |
| Shares only for light tenants and late flushes (chosen), three runs | 1.7 s, 1.6 s, 1.2 s | 693, 604, 604 | 158, 150, 149, 161, 156; 159, 138, 143, 138, 154; 149, 141, 149, 133, 144 | About 5 s |

- **The window.** A tenfold burst counts as within its baseline for 2.6 s, and nothing bounded forwarded pushes but
  memory. A burst may now be delayed after 0.14 s, although it still may not be refused.
- **Starvation.** A window that keeps the cores full made freshness worse: a yield lasts until all pushes have run, so
  scans and flushes got a millisecond in each round. The goodput of 200,000 was unflushed debt. The early peak on 30
  machines probably was too.
- **The outlier** of 8.7 s had pushes of 650 ms before the overload began, so the host was probably starved. A real cause
  is not excluded: a node that only forwards learns of a burst from replies, which are then slow.

### The drain after a replacement

`--rate 16000 --burst 10 --incident-rate 2`, with a node killed at the start. The slowest search after the replacement:

| Version | Line search | Histogram | Push |
| --- | --- | --- | --- |
| Unpaced publishing | 11,599 | 10,239 | 290 |
| Publishing paced to a quarter | 1,216 | 2,035 | 211 |
| That, with a scan burst of 1 s and no pacing to a ninth (dropped) | 1,750 | 1,915 | 253 |
| The chosen version of the table above | 1,655 | 1,962 | 263 |

All merges of a publication pause together, since each keeps its processor. The searches still miss 1 s in the first 15 s
after the ring changes, perhaps because workers change and their caches are cold. Hedging was not changed.

### Heavy queries

Unsolved. The neighbors' push was 39 to 48 ms when quiet, and about 60 with the burst alone. With 100 heavy queries it was
94 to 134 before these changes (431 in one run on a starved host) and 92 to 145 after. Reads are an unlikely cause: a node
fetched only 20 to 34 MB from the bucket in 25 s, so they were not paced. An execution trace showed no step that runs much
longer than the quota's own pauses. Traffic between nodes was not measured.

### The order of flushes

Unflushed records are durable and searchable, so their order matters only through the space that they take. A burst that
outpaced flushing would fill it, and the reserve for tenants below the mean size did not cover a large tenant within its
baseline. Flushes stay oldest first, and tenants above their baselines are refused at three quarters.
