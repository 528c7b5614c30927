# Measurements on many machines

The tables of the runs that [Scaling](../../docs/scaling.md) summarizes, with its method. "A burst with faults" is of commit `7822f7b`.
The others are of `5dcd682` or earlier; [Scaling runs](scaling.md) has the commit of each.

## The control plane on 1,000 machines

981 one-core nodes, 11 stores and 8 load generators.

| | Target | Measured |
| --- | --- | --- |
| All nodes ready | 2 min | 25 to 70 s |
| A new placement is writable on 20 sampled nodes | 15 s | 12.5 s after `remove-node` |
| An idle node, 300 tenants | 2% of a core, 150 MB | 0.7%, 38 MB, 27 file descriptors |
| An idle node, 30,000 tenants (three nodes on one machine) | The same | 1.0%, 95 MB |
| Bucket requests of the idle cluster | | 300 a second, nearly all for settings |
| `GET /admin/ring` | | 7.8 s, 966 KB |

An idle node talks only to its partition peers, and the controller polls each node, so no node's work is quadratic. The
ring document is linear in the nodes, and each node reads it once for each change. Under load, a node keeps connections
to the nodes that it used in the last minute or two. Under a burst, the median node's peak was 475 file descriptors
among 100 nodes, and 800 among 300.

## A burst with faults

`--workload test-scale --burst 10` for 8 minutes on 100 one-core machines, at commit `7822f7b`: 97,000 lines/s from 300 tenants,
and the incident mix. The bursting tenant's shard had 76 nodes. The latencies are through the nodes without a fault.

| | Target | 190 s, with a node of the shard paused for 35 s | A zone cut off for 30 s, and the next 30 s |
| --- | --- | --- | --- |
| Push of the bursting tenant; of its neighbors | 250 ms | 79 ms; 100 ms | 229 ms; **258 ms** |
| Searches of other tenants | 500 ms | **558 ms** | 1.4 s |
| Incident searches, p50 by kind | | 0.24 to 0.50 s | 1.1 to 2.7 s |
| Incident searches, p99 by kind | 1 s | **1.1 to 1.6 s** | 3.8 to **42 s** |

No push got 429, and 4 of 255,000 burst pushes got 503, as the paused node resumed. Six incident searches got 503 during the cut,
and their latency includes the retry. Searches took 30 s after the heal to recover. A later power loss of a node refused no push.
There was no violation in 12,597 answers.

## A burst on 1,000 machines

These runs used an earlier routing, which sent most of a burst to one distributor in a cluster of this size. They have
not been repeated. Each generator used an eighth of the nodes.

| During the burst | Target | 30,000 tenants, **no faults** | 300 tenants, with faults |
| --- | --- | --- | --- |
| Violations of P1 to P3 | 0 | 0 in 243,225 answers | 0 in 6,402 answers |
| Accepted multiple of the baseline | 10 | **9.65** | **7.9** |
| Push of the bursting tenant | 250 ms | **797 ms** | **1.3 to 1.6 s** |
| Push of other tenants | 250 ms | 96 ms; neighbors **391 ms** | **195 to 258 ms** |
| Freshness of other tenants | 5 s | 279 ms | 320 to 680 ms |
| Incident search | 1 s | **15 s** | **30 s** |
| Slowest push through two zones, with the third cut off | 30 s | | **53 s** |

## Cost of a line as nodes are added

The same 100 one-core machines ran as ten clusters and then as one, with 4,000 lines/s for each node, for 60 s.

| Nodes | Lines per CPU-second during the load | With the final flush | Push, after the first 10 s |
| --- | --- | --- | --- |
| 10 | 20,746 (19,800 to 21,700) | 20,542 | 96 to 126 ms |
| 100 | 16,807 (81%; the target is 80%) | 15,461 (**75%**) | 100 ms |

The flush figure for 100 nodes is too low, because the second generator's verification ran during that stage. Among
100 nodes, 86% of the pushes were forwarded, and among 10 nodes 35%.

## One scan as workers are added

`sum(bytes_over_time({cluster=~".+"} | json | __error__="" [3h]))` over 4.4 GB of flushed lines, on 100 one-core nodes
without writes. The tenant's baseline set the number of workers. Some workers of each row had cached blocks from the one before.

| Workers | First query | Median of the next three |
| --- | --- | --- |
| 8 | 4.4 s | 2.19 s |
| 16 | 3.0 s | 1.69 s |
| 32 | 2.9 s | 1.21 s |
| 64 | 2.4 s | 0.74 s |

Throughput grows with each doubling, but eight times the workers give only three times as much. This run was not
profiled. On one machine, [4 to 12 workers gave 2.5 to 3.6 times](scan-scaling.md).

## Compaction of one tenant

A forced compaction of 2,000,000 lines in 31 objects, on one-core nodes of one machine, as the median of three runs:
25.3 s on one node, 13.1 s on two and 6.9 s on four. It was not measured on more.

## The production load

30,000 tenants and 300,000,000 streams at 4,000,000 lines/s ran on 64 nodes of 4 cores, with 48 stores and 15
generators, after a minute at nearly the same rate. A quarter of that ran on a quarter of the machines.

| | Full load, 300 s | A quarter, 140 s |
| --- | --- | --- |
| Acknowledged | 1,199,988,720 lines, 1.8 TB | 140,000,040 lines |
| Pushes that got 429 | **94** of 10,000,000 | 0 |
| Push, p50 and p99 | 229 ms, **2.2 s** | 28 ms, **290 ms**; 180 ms after the first 20 s |
| Freshness, p99 and maximum | 2.1 s, **6.3 s** | 375 ms, 653 ms |
| Incident line search; histogram, p50 | **39 s; 33 s** | 0.8 s; **1.5 s** |
| CPU of `ringlog serve` | 127 of 256 cores | 28 of 64 cores |
| Lines per CPU-second, stores included | 27,916 | 30,256 |
| Peak RSS | 4.5 GiB | 2.6 GiB |
| Flushed; published, as a share of the rate | **88%; 66%** | 100%; 109% in the last 20 s |
| Exact counts | **782 tenants** of 30,000 | All 7,500 tenants |
| Other checks | 11,787 answers, no violation | 89,758 lines compared, no violation |

The full load saturated the nodes. The tunnel, the kernel and the hypervisor took most of the cores that `ringlog` did
not, and about 16 searches of the largest tenant ran at any time. Pushes go first, so flushing and publishing fell behind.
Neither run lasted until background compaction, which begins after 15 minutes.

Counting every tenant then needed millions of reads of unpublished objects. A few slow stores limited the bucket to about
14,000 reads a second, and the check was stopped.
