# Incident searches on a saturated shard

**Problem.** During a tenfold burst, incident searches had a p99 of up to 4.6 s on 30 one-core machines, and 15 to 30 s
on 981, where 950 nodes were idle.

It was reproduced on 11 cores of a shared machine, with `GOMAXPROCS=1`, mutual TLS and 20 ms of bucket latency. The nodes
of the tenant's shard share a few cores, and the other nodes have the rest. A patched build logged every task. In the runs
with 60 nodes it also delayed each new connection by 42 ms on average and closed idle ones after 2 to 4 s, so that a
random node has none, as on a large cluster. The machine's speed varied by a factor of 1.5 between runs.

## What a search needs from the shard

A listing, and a scan of the records that no other node has: about 200 MB of lines for the newest 1,000 of a 1% filter,
and the heads of new records for a histogram. The traces showed much more.

| Finding | Change |
| --- | --- |
| A random coordinator connects to about 50 nodes, and has no selections. | Searches of a wide shard are forwarded to a fixed coordinator outside it. |
| Workers were chosen among all nodes, and by position, so a ring change moved most cache keys. | The workers outside the shard hold the caches, by rendezvous hashing. |
| A line search waited 5 to 9 times in sequence. A section counted as 32 MB although only its last second was needed, and blocks waited for records. | A level-0 section counts by its overlap, blocks are scanned beside records, and the second round is sized by the first. A typical search has a listing and two rounds. |
| A histogram looked up timelines that every flush invalidates, then selected blocks on up to 23 workers. | Slices with records are scanned at once, from the coordinator's own selections. |
| Each histogram read every unflushed record again. | Workers cache the heads of records. The slices at the end of the range share a worker. |
| A search that had planned 256 MB counted as large, and hedged after 5 s. Only two holders were known. | Stragglers are hedged against their peers, up to the third replica. A node that loses is tried last for 2 s. |
| Tasks took seconds on nodes whose listings took 0.3 s. The pacer charged elapsed time, most of which other processes had. The backlog factor then tripled that charge, so the backlog never ended. | Record scans of searches have their own allowance, without that factor, and are charged CPU time. |

## Steps

Sixty nodes and eight searches a second, one run each. The first six changes were measured only together. Figures are
p50 and p99 in ms.

| Version, each adding to the one above | Shard on 4 cores: lines | Histogram | On 3 cores: lines | Histogram |
| --- | --- | --- | --- | --- |
| Before | 1,115; 12,491 | At most 9,501 | | |
| The first six changes | 243; 680 | 167; 449 | Most timed out | Most timed out |
| An allowance for searches | 203; 423 | 131; 361 | 10,661; 27,040, and 40 s at the median in another run | 5,331; 25,481 |
| Charged by CPU time | | | 347; 1,333 | 207; 628 |

The two runs on 3 cores that timed out or took 40 s used two to three times the CPU time of the others, and the cause was
not isolated. The last row's run used a fifth less than the one above it, so part of its gain may be the machine's.

## Result

Three alternating pairs of runs, without a wrong answer. With 56 to 121 searches of each kind, p99 is at or near the
maximum.

| Scenario | Search | p50 before | p50 after | p99 before | p99 after |
| --- | --- | --- | --- | --- | --- |
| 60 nodes, shard on 4 cores, 8 searches a second | Lines | 458, 414, 308 | 184, 180, 139 | 2,613, 1,333, 628 | 423, 314, 268 |
| | Histogram | 368, 327, 284 | 121, 124, 102 | 1,231, 1,010, 584 | 273, 354, 253 |
| 30 nodes, shard on 5 cores, 2 a second, a node killed and replaced | Lines | 216, 290, 340 | 167, 188, 180 | 2,084, 2,489, 5,689 | **1,120**, **1,062**, 888 |
| | Histogram | 142, 191, 233 | 117, 102, 126 | 2,634, 1,867, 3,399 | 691, 948, **1,119** |

Outside the 10 s after the replacement, no search of the second scenario took over 311 ms. Its push p99 was 96, 129 and
224 ms before, and 157, 207 and 199 after, so searches may now take more from pushes during that drain.

With 100 heavy queries on 30 nodes, two pairs of runs gave a neighbors' push p99 of 56 and 94 ms before, and 47 and 110
after. They completed 723 and 351 heavy queries before, and 516 and 340 after. Without the hedging of stragglers, the
second figure was 353.

## Limits, and what was not built

- **A publication still invalidates the timelines of all the time that it covers.** No run here lasted 15 minutes. Keys
  would survive if they named the level-0 objects that a tenant object came from. The manifest does not have their time
  ranges; a fixed coordinator could remember them, but each one would then derive its own keys.
- **A forwarded search that takes over 3 s is canceled and starts again**, keeping only what the workers cached. Hedging it
  instead would double every long search, and waiting would let a coordinator without a bucket stall healthy nodes.
- Under overload, searches spill to cold coordinators, which cost more. Nothing sheds them before `--query-timeout`.
- The last-ranked listed holder scans a partition's records. The third replica has no flushes either, but may lack records
  just when the shard is saturated, so it is only a hedge.
