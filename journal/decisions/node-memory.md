# A node's memory limit and the garbage collector

## Problem

`--memory-limit` bounds resident memory, but a node's live heap is usually tens of megabytes: records stay in the WAL
files. With Go's default `GOGC=100`, such a heap is collected after every few pushes, which costs CPU for no benefit.

## Options

`ringlog-bench --lines 1500000` (the `mixed` workload, 3 nodes, default limit of 1 GiB), write path only, three
alternating runs on a shared 32-core virtual machine. CPU seconds cover all processes: load, flush and compaction.

| Setting | CPU seconds | Peak RSS of node 0 |
| --- | --- | --- |
| `GOGC=100` | 46.8, 48.6, 46.6 | 251, 217, 203 MiB |
| At least 128 MiB of growth between collections (chosen) | 36.5, 41.2, 42.9 | 274, 264, 279 MiB |
| The same, with `GOMAXPROCS=8` | 40.1, 40.8, 39.3 | 260, 245, 265 MiB |
| The same, with `GOMAXPROCS=2` | 32.1, 34.1, 31.3 | 269, 276, 280 MiB |

The minimum headroom saves about 15% of the CPU for about 50 MiB. It is set again after each collection, from the live
heap, so a large heap gets the ordinary `GOGC=100`. Two simpler ways were not measured. `GOGC=off` with only the soft
limit makes every busy node sit at its limit, and takes the page cache from the WAL. A ballast counts toward the soft
limit.

The first guess was that `ringlog cluster` should divide the cores between its nodes. That gains nothing measurable at 8
threads a node. Only 2 threads do, by another 19%, and compaction then took 3.5 s instead of 1.6 to 2.2 s; searches
would slow down likewise. Nodes later got a count that follows the load; see
[write-path-speed.md](write-path-speed.md).

## The soft limit

The soft limit first was 7/8 of `--memory-limit`, less 24 MiB for the binary's pages: 200 MiB of 256 MiB. A run with
1 GiB of backlog, a killed node, 30 concurrent scans and then six concurrent 32 MB pushes peaked at 242 MiB, on a machine
whose CPUs were oversubscribed. A margin of 14 MiB is too thin, so the factor is now 4/5.

## Budgets

| Part | Share of the limit |
| --- | --- |
| Distributor | 1/4 |
| Querier | 1/4 |
| Publishing and compaction | 1/5, at least 64 MiB |
| Ingester: WAL queue and flushes | 1/16 |
| Record index, large only during an [outage of the bucket](outages-and-ring-changes.md) | 1/5 |
| Manifest cache | 1/64 |

The owners of these parts asked for more than the whole limit in total. The shares add up to about the soft limit at
1 GiB. At 256 MiB the minimums add up to 212 MiB, which exceeds the soft limit of 181 MiB: if all parts peak at once,
the collector runs continuously until one of them finishes.
