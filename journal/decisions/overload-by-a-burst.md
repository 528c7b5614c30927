# Overload by one tenant's burst

When a burst exceeded the capacity, its tenant's searches collapsed, cheap ones got 429 with the expensive ones, and recovery took a minute.
All figures are from single runs of `--scenario overload-1.5x` on three nodes, with a burst of 60 s to about twice the sustainable rate, on a
shared machine. Eight searches a second were offered. The [last section](#turned-on) has the present state.

| Nodes of half a core, side by side | Searches/s in each 30 s | Lines/s | Others' push p99 | Searches recover |
| --- | --- | --- | --- | --- |
| Before | 5.1, 3.6 | 23,300, 22,000 | 0.8 s | Not in 40 s |
| The weights and priorities of 3a9f2a9, and a window for cheap queries | 7.2, 4.9 | 21,200, 18,100 | 2.5 s | 20 s |

| Nodes of one core, with rounds from records | Searches/s in each 30 s | Lines/s | Others' push p99 | Searches recover |
| --- | --- | --- | --- | --- |
| With early refusals | 5.4, 3.3 | 52,800, 48,300 | Under 250 ms | Not in 40 s |
| And backpressure | 5.5, 4.6 | 48,700, 30,200 | Under 250 ms | 10 s |
| And its hysteresis, and demotion after 2 s | 5.6, 5.9 | 50,900, 34,300 | Under 250 ms | 10 s at the median; p99 2 s later on |
| Final: demotion after 0.5 s, cached records, a burst smaller by a ninth, and a busier machine | 5.7, 4.7 | 43,900, 27,800 | Under 250 ms | 10 s at the median; p99 2 s later on |

- **Weights and priorities.** Searches precede flushes and rounds for 330 ms, and a task loses priority as it computes, so a short one needs no
  estimate to overtake. Flushes and rounds lend each other their weights, so searches never have a larger share than they.
- **A window for cheap queries.** A query changes windows before it sends the tasks that take it over 128 MiB. At first it could be refused
  there after seconds of work, so now only a young one asks. Reads of a few lines count as scans while the backlog in their range is large.
- **Early refusals.** Small tenants that seemed to begin a burst waited behind the large one. They now go first, and the excess waits 0.5 s instead of
  2.5 s once a push has timed out. The first refusals thus still take 2.5 s, which keeps a failover from causing any. 3a9f2a9 shortened the wait
  for all pushes, so one tenant's timeout could hasten another's 503. Its window by mean latency was not ported.
- **Backpressure.** The push window sees only the latency of pushes, which run first, so it admitted 48,000 lines/s, far more than was
  published. A saturated cluster now refuses a fraction of a burst that follows the age of its unpublished data. That bounds the backlog and the
  recovery, and costs accepted lines. It oscillates, because an age reacts late; a control by bytes would not, but needs a capacity to compare them with.
- **Demotion after 2 s instead of 0.5 s** was a wrong guess, and was dropped. Searches still took 19 s at the median in the second 10 s of the burst. Probably
  each then reads over a gigabyte of records, with a third of three cores for all of them. Cheaper scans of records, or one pass for concurrent searches, would help.

## Why the first backpressure was turned off

An independent test found that its two signals do not show that a burst exceeds the capacity. Searches, also another tenant's, saturate the nodes,
and a slow bucket raises the age of unpublished data without a failed upload. The load was 14,500 lines/s with a 10x burst on three nodes of half
a core, eight heavy queries of another tenant, and a bucket that took 1.5 s. Data was in memory, and two clusters at a time shared four busy CPUs.

| Version | Length | 429s for pushes | Pushes not accepted in 15 s | Failed incident searches |
| --- | --- | --- | --- | --- |
| ac5f71b | 70 s | 0 | 0 | 29% |
| Backpressure | 70 s | 8,705 | 194 | 37% |
| Backpressure | 60 s | 12,717 | 481 | 34% |
| The same code without it | 60 s | 31 | 0 | 34% |

The run without it had a [false outlier](placement-by-load.md#false-outliers) in the 10 s with its refusals. Backpressure broke P4, and no search gained.
Even in a real overload it cost a third of the accepted lines, which agents drop in the end, whereas a search can be repeated. It is therefore
behind `isBackpressureEnabled`.

## A second signal, also off

A limit now starts when writes alone take 65% of a saturated node, its peers are full too, and a large tenant's unpublished bytes have doubled since
that began. A catch-up never doubles them, a slow bucket leaves the cores idle, and searches are subtracted. The limit then follows the saturation.

These are single runs with all nodes on two shared cores, on a machine with a load average of 10 to 110. The overloads had three nodes and a burst of 90 s;
the others had six nodes, 8,500 lines/s and 90 to 150 s. The capacity of about 24,000 lines/s is estimated from the runs. Every answer was right.

| Scenario | Lines/s in each 30 s | Searches/s, of 8 | p99 of refusals | Others' targets | Searches after the burst |
| --- | --- | --- | --- | --- | --- |
| 1.5x (`--rate 15000`), off | 36,100, 35,100, 34,800 | 7.6, 3.6, 2.7 | 2.6 s | Searches 616 ms | Over 16 s for 40 s |
| On | 32,200, 22,500, 25,400 | 7.7, 7.5, 8.0 | 0.8 s | Met | Under 1 s at once; p99 2 s in the next publication |
| 3x (`--rate 14000`), on | 24,900, 22,100, 21,300 | 7.6, 8.0, 8.0 | 1.8 s | Pushes 258 ms | Under 1 s at once; 7 s later, on a very busy machine |

| Scenario | Refused pushes | Searches |
| --- | --- | --- |
| `pause`, on, an earlier revision | 0 | p99 2 s |
| `kill`, on | 0 | Collapsed after 100 s |
| `long-burst`, on | **3,352** | Collapsed after 90 s |
| `long-burst`, off | 31 | Collapsed after 120 s |

The last pair keeps it off. Searches fill those two cores as their range grows, and rounds then fall behind. Two causes are likely, and neither is verified.
Time outside the slots counts as writes, also that of searches and of other processes. And each node decides alone, so a client that retries reaches one
without a limit: the tenant still got 8.9 times its baseline while one node's backlog was 2.3 times its bound. The limit belongs in the tenant's shared `State`.

What failed on the way:

- **The age of the backlog, doubled.** It is 15 to 30 s on a half idle cluster, so the limit began 30 s into the burst. Bytes took 15 s.
- **Ending a limit at 10 times the baseline.** The next one then tolerated twice the backlog.
- **A wait of 0.75 s for excess pushes on saturated nodes.** With it, refusals had a p99 of 0.2 to 0.6 s. It was dropped because it would also refuse in a catch-up.

The tenant used level 0 in all overloads, and rounds mostly had under a fifth of the slots, even beside idle time and a backlog of 700 MiB. That bounds the goodput.

## With the weight of pushes within baselines

One run of `overload-1.5x` had the switch on, three nodes of 0.35 cores, `--rate 15000` and a burst of 90 s, after the changes for
[a saturated node](pushes-on-a-saturated-node.md). Each 30 s had 21,400, 19,100 and 19,500 lines/s, and 7.1, 7.3 and 7.9 searches/s of 8: both 89% at worst.
Refusals and the recovery met their limits. Other tenants did not: their pushes took 320 ms at p99, and their searches 1.0 s. The burst's searches
twice rose to 15 s. There was no run without the switch, and `long-burst` was not repeated, so it stays off.

## With fixes for the searches of the burst

These are single runs on six nodes of half a core, on 7 CPUs of a shared machine. Every answer was right. [The fixes](../bugs/queries/burst-hid-its-own-new-lines.md)
let a short search overtake its tenant's scans. The burst lasted 50 s, and offered about 83,000 lines/s to a cluster that sustains about 35,000.

```sh
ringlog-bench --scenario overload-3x --scale 0.5 --rate 36000 --incident-rate 0.5 --duration 100s --noise-start 10s --noise-duration 50s --retry-timeout 15s
```

| Version | The burst's freshness probes: answered of 100, slowest | Lines accepted | p99 of refusals | Its scans after the burst |
| --- | --- | --- | --- | --- |
| Before | 37; no answer for 30 s | 5.0 million | 2.7 s | Failing after 40 s |
| **The fixes** | 79; mostly failing for 30 s | 4.8 million | 2.9 s | Failing after 40 s |
| Those of CPU and admission, and the switch on | 100, 2.4 s | 2.8 million | 0.2 s | Under 1 s within 10 s |
| And a lagging tenant's tasks are demoted after 120 ms | 89 | 2.8 million | 0.8 s | Failing after 40 s |
| Instead, its scans get 429 at the bound, and its pushes at twice the bound | 100, 12 s | 3.2 million | 0.6 s | Failing after 40 s |

In no run was another tenant refused, and its slowest probe took 2.6 s. The second also had a change of preemption that was dropped. Other work probably used the CPUs during the fourth. The demoted tasks there kept
their memory at 1% of a core, so that short ones waited for it.

**The switch stayed off.** With it, the overload met every requirement, but `kill` and `pause` refused pushes. They ran with
`--scale 0.5` for 90 s, with the fault at 40 s. Searches then fill the nodes even before the fault, and collapse after it. Neither was run without the switch.

| Version | Refusals in `kill` | In `pause` |
| --- | --- | --- |
| The switch on; tests shared the CPUs | 65,526 | 42,209 |
| Scans get 429 first, as above | 0 | 171 |

A node refuses scans only by its own backlog, so a retry probably reaches one that does not. The next attempt should keep that state at the owner of
the tenant's windows. `overload-1.5x`, `long-burst`, `slow-cpu` and `slow-bucket` were not run.

## Turned on

Those runs of `kill` and `pause` were overloads before their faults. With the switch on and no other change, neither refused anything at a size that the cluster
sustains, nor did `slow-bucket`. The switch is deleted, and [the limit now follows the backlog](../bugs/ingestion/overload-accepted-more-than-it-published.md).

These are single, shortened runs of 75036f5d on 8 CPUs of a machine with a load average of 60 to 140, with the data in memory. Every answer was right, and no tenant
within its baseline was refused. Backlogs are the most stored bytes of records on one node, in samples 10 s apart.

| Scenario and flags | Refused pushes; p99 | Slowest probe: burst, others | Backlog | Scans of the burst |
| --- | --- | --- | --- | --- |
| `overload-1.5x --scale 0.5 --incident-rate 0.5`, a burst of 60 s | Half of the burst; 160 ms | 2.3 s, 0.9 s | 231 MiB | 11% got 429, 9 s at most; under 1 s from 10 s after the burst |
| `overload-3x --scale 0.5 --rate 36000 --incident-rate 0.5`, 60 s | Half; 151 ms | 2.5 s, 0.7 s | 265 MiB | 8% got 429, 7 s at most; the same |
| `long-burst --rate 30000 --incident-rate 2`, 130 s | 0 | 0.7 s, 0.4 s | 141 MiB | 429 from 120 s, beside a publication; under 1 s from 10 s after |
| `slow-cpu --rate 34000`, 60 s | 0 | 0.3 s, 0.3 s | | 0.6 s at most |
| `kill`, 60 s | 0 | 0.2 s, 0.2 s | | None refused |
| `pause`, 65 s | 0 | 0.1 s; 5.1 s through the paused node | | None refused |
| `slow-bucket`, 60 s | 0 | 0.1 s, 0.2 s | | None refused |

Without the limit, `overload-1.5x` on whole cores failed 47 of the burst's 87 probes, and its backlog grew to 929 MiB. Both overloads still miss the bench's stricter
targets for other tenants: their pushes took 253 and 273 ms at p99, and their searches 1.1 and 0.7 s. The lines of `overload-1.5x` fell to 83% of their peak.

Runs of drafts that went worse:

- **`kill --rate 36000`** leaves the nodes at 90% of their cores. Without the limit, searches rose to 1.7 s at the end, and nothing was refused. In a draft's run, the backlog
  diverged 20 s after the kill, and 3,004 pushes got 429. At 33,000 the next draft refused nothing, and neither did the switch alone at 38,000. The final code was not run at that size.
- **`long-burst`** as above, but on the shared disk, gave other tenants 503s for 25 s, mostly after the burst. The machine then had a high I/O pressure, which is the probable
  cause. It was not verified.
- **A flood of searches:** `long-burst --scale 0.5 --incident-rate 2.5`, whose clients repeat each refused search every second. Listings filled the window of cheap queries, and
  probes got over 200 429s. A window for 16 to 128 MiB did not help, since the cost is known only after the listing. The window by range left one 429, but 6 probes of about 70 still failed.

The limit is not in the tenant's shared state. Each node compares the cluster-wide rate with its own limit, so one with a higher bound admits more, until its own
backlog reaches that. One backlog reached 1.5 times its bound, and 2.4 times in an earlier draft. A node that is only a distributor has no limit.
