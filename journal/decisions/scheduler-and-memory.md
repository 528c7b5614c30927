# One scheduler and one memory manager

This replaces the pacers and pools of [Query scheduling](query-scheduling.md) and [Bursts and isolation](burst-isolation.md).

## The problem

Decoding, scans, flushes and merges each limited their own concurrency, and five of their thresholds read a CPU percentage that
is wrong under a quota. The memory shares added up to 110%. A review broke a node of 512 MiB with seven loads, with peaks of 1.3 to
3.5 GiB and waits of 5 to 22 s for other tenants. Each spent memory or CPU before admission, after release, or without a checkpoint.

## Choices, and what failed

| Question | First attempt | What showed the fault | Now |
| --- | --- | --- | --- |
| Pushes | A weight of 16 in 53 | On 30 one-core machines, a push waited 6 to 27 ms on average for 1.5 ms of work | Strict priority for bursts of 350 ms (with 2 s, gzip pushes delayed a search by 1.2 s), and checkpoints inside the encoding of a block, which had held a slot for 100 to 200 ms. Not measured apart |
| Order of merges' memory | The smallest first, as for tenants | Rounds got 10, 7, 5, 4 and 3 s of slot time in successive 15 s, behind the merges of small tenants | Arrival order |
| Rounds' memory | One class with other publishing; the oldest waiter borrows first | On 30 machines, rounds waited behind 969 scans and fell 75 s behind, which made every scan costlier | Their own reserve, and they borrow before queries |
| Searches' weight | 8 beside 50 for rounds | On saturated nodes, freshness probes took 1.5 s at the median. The machine was overloaded too | 20 beside 70 |
| Long slices | The class pays for all of one | In the mix, another tenant's slowest search took 0.7 to 2.4 s in five runs | It pays for at most 10 ms: 0.5 to 0.6 s in three runs, on a less busy machine |
| Deadlock | An order of classes | A seeded test deadlocked: a holder of shared memory queued behind a request for all of it | Requests beyond a reserve queue last |
| Request heads | A limit of 256 KiB | An overlong query got 431 instead of an error that names the limit | Heads are charged after they are read |

Options that were reasoned about and not measured:

- **Refusing searches at the workers,** by their queueing delay. The listing and the other workers' tasks are then wasted, and a
  refusal invites a failover that moves bytes. The age of a tenant's running queries sums all queues and needs no message.
- **A fixed number of running queries for each tenant.** A few long aggregations would block the tenant's searches.
- **Trusting every holder to reach a checkpoint.** One missing checkpoint would stop all pushes of a one-core node, so after 10 ms
  the scheduler stops counting the holders. A selector that ran for 6 s without a checkpoint then delayed pushes by at most 383 ms.
- **A set of the entries seen on one timestamp.** It grows with the entries. A merge instead records the blocks of each origin,
  and reads them again if the origin recurs.

`GOMAXPROCS` used to follow the CPU time of the process, and now follows the runnable goroutines. Its gain was not measured again.

## Results

`experiments/isolation` ran three nodes, each in a cgroup of 512 MiB and one core, on a machine whose load was 1 to 3 times its cores.
Rows are single runs. The times are the slowest requests of another tenant, which take 15 and 17 ms without a load.

| Load | Peak MiB | Push, ms | Search, ms |
| --- | --- | --- | --- |
| 40 stalled readers | 364 | 346 | 172 |
| 2,000 searches of 2,000 names | 248 | 187 | 240 |
| 700 `match[]` | 158 | 340 | 33 |
| 3,000,000 lines on one timestamp, answered in 0.34 s | 401 | 20 | 62 |
| Their compaction | 407 | 48 | 126 |
| 40 stalled uploads | 141 | 25 | 53 |
| Regular expression; template | 153; 201 | 23; 136 | 24; 81 |
| 60 gzip pushes | 317 | 99 | 123 |
| 100 heavy queries | 401 | 74 | 56 |
| The mix, worst of three | 408 | 411 | 631 |

Five times the peak rate of searches got 121% of the peak answered, in at most 4.3 s, and 429 for the rest. One query used 1.8 to 2.5
of the 3 cores, and 100 used 2.7. Beside those, push p99 rose from 10 to 40 ms, which misses the target of twice.

With 2 GiB, 32,000 lines/s of 1.5 KB, and 78 to 87% of the cores in use, the unpublished backlog stayed between 11 and 15 s for 90 s.
With 512 MiB, publishing fell behind at 29,000 lines/s and 71%, and searches then timed out. Such a node has memory for one part of a
round at a time, and holds it while it waits for the bucket. Smaller parts on small nodes were not tried.

## The weight of searches on one-core machines

With a weight of 20 against 70 for flushes and rounds, 30 one-core machines were overloaded within a minute of a burst. Every search
had a task beside a round, that task was hedged after 200 ms, and the hedges read the bucket. These are means over all queries in
10 s, one minute into the burst, from one run each on the same machines. The last four had one budget of hedges for all peers.

| Weight of searches / rounds | Least hedge delay | Log query | Metric query | Hedges a second |
| --- | --- | --- | --- | --- |
| 8 / 12 (8183fd3) | 200 ms | 0.13 s | 0.27 s | 0.2 |
| 20 / 70 | 200 ms | 2.7 s | 14 s | 118 |
| 20 / 70 | 2 s | 0.33 s | 0.69 s | 0 |
| 70 / 70 | 200 ms | 0.12 s | 0.31 s | 0.7 |
| 70 / 70 (chosen) | 2 s | 0.16 s | 0.36 s | 0 |

Either change alone ends the overload. Both are kept, since the nodes get busier as the searched range fills.

The shared budget was meant to route around one machine that pushes alone had saturated; with a budget for each peer, searches on
that cluster timed out. It was never measured on such a machine, and it let every hedge above through, so it was reverted. One
saturated node of the shard still slows all searches of the tenant.

## The Go runtime and the kernel

Execution traces and the CPU time of each thread showed costs that no profile has. These are single runs of `3a9f2a9` on a busy machine.

| Finding | Change | Gain by itself |
| --- | --- | --- |
| The runtime's monitor thread woke 2,500 times a second, and had 10 to 14% of a node's CPU time | 1 ms of timer slack for all threads | 49,400 and 52,500 lines per CPU-second became 57,100 and 56,300. Slack for that thread alone gave 54,000 and needs a privilege; 0.3 ms gave 52,500 |
| A one-core node kept its processor in `fdatasync` for 13% of the time | It passes the processor on first | Waiting search tasks fell from 2.1 to 0.5 on average. Without slack it costs 7% more CPU time |
| The kernel then let the computing thread finish its slice before the syncing one | `sched_yield` at a checkpoint while a sync runs | Push p50 beside scans fell from 7 to 3 ms. A kernel slice of 0.1 ms gained nothing |

After their port, the three together saved 8 to 15% of the CPU time of [`small`](push-batching.md) in three alternating pairs, and nothing in a
closed loop of `varied-long`. One waiting client had a p50 of 1.0 to 1.1 ms, and 1.1 to 1.2 ms with an ordinary `fdatasync`. One-core nodes were not
measured again. That commit's class weights and search priorities were not ported: they need a measurement under a burst.
