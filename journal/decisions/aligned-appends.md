# Aligned appends, and pacing of small pushes

All local figures are from four CPUs of a shared Zen 5 virtual machine, with slices.

## Problem

At the production baseline a node takes 270 pushes a second, and synced its WAL 293 times, for 2.7 records each. Transport, WAL, replica protocol and Go scheduler took
[20 of 65 µs a line](../measurements/cost-of-a-line.md). [Batching](push-batching.md) covers only small pushes, holds them for 60 ms, and stops on a node whose pushes take
over 40 ms, as over a tenth did there.

## Options

Three nodes, 500 pushes of 60 lines a second, for 14 s; two runs. Every push waited, so these are upper bounds.

| Wait | µs a line | Push p50; p99, ms |
| --- | --- | --- |
| None | 80.2, 71.7 | 8; 39 and 27 |
| Before the body is read, up to 60 ms | 52.8, 58.4 | 50; 85 and 92 |
| The same, up to 20 ms | 63.9, 57.2 | 26; 53 and 43 |
| **After encoding, up to 20 ms** | 61.2, 64.0 | 21; 36 and 40 |
| The same, up to 10 ms; one run | 68.8 | 14; 29 |

The wait after encoding costs the least p99 for its gain, and a forward cannot spread its batch again. Sixty milliseconds would save about 4 µs more for each production
line, at twice the p99.

**Waiting clients** would lose up to two thirds of their throughput. The batcher infers them from when pushes arrive within an interval, which says nothing once replies
spread over it. So the aligner compares rates: 120 ms without the wait, then 120 ms with it, on all nodes at once. The first version (b6bba399) accepted a loss of a fifth, and closed loops
of `varied-mixed` then lost 5 to 14% of their throughput for no CPU time. It now accepts only what chance explains. Simulated clients keep over 90%; real closed loops
were too noisy to confirm that.

## Result

| `dense`, 42,000 lines/s on three nodes; alternating runs | `--prompt-appends` | b6bba399 |
| --- | --- | --- |
| µs a line | 63.6, 64.5, 55.6 | 59.5, 58.2, 54.2 |
| Push p50, ms | 15, 14, 8 | 20, 20, 17 |
| Push p99, ms | 82, 96, 37 | 64, 60, 49 |

On 126 nodes (d6a115ef), 95% of the pushes were aligned. Syncs fell from 293 to 185 a second on each node, and packets from 33,300 to 27,800. The median push went from 24 to 36 ms.
**I had expected 7 µs, and the stages that it affects fell by about 3**, with the smaller changes of that commit. Transport and the scheduler did not move: their time follows the bytes, and the pushes of
large tenants go to random partitions, so they share few messages. That run had no control with `--prompt-appends`.

| Not kept | Result |
| --- | --- |
| 8 ms instead of 3 for a record to reach its sync | 2 and 7% less CPU time in two pairs, but p99 rose from 60 to 67 and 77 ms |
| Always batching pushes of three lines, at 27 a second on each node | 4.5 → 3.6 ms for each push, in one pair; p50 6 → 58 ms. The target is 1 ms. |
| No forward, by calculation | It saves 225 bytes a line in the zone, but no message, and needs admission on every node |

## Thousands of connections of one tenant

One-line pushes from 3,000 waiting connections kept about as many goroutines runnable. Most of their time is outside any CPU slot, so each step of another tenant's push queued behind them.
Beyond 16 in progress, a tenant's small pushes now start in groups, each after a poll of the network (0f6183ec). A limit on the pushes in progress would have throttled
tenants with slow disks. Three nodes on three CPUs, with 60 other tenants that push once a second:

| | Pushes a second | µs each | Others' p50, ms | Others' p99, ms |
| --- | --- | --- | --- | --- |
| Before | 10,954; 9,901; 10,754 | 268, 296, 274 | 250, 273, 255 | 500, 626, 597 |
| **Groups of 16** | 10,292; 11,144; 10,526 | 280, 262, 275 | 28, 24, 26 | 287, 166, 107 |
| Groups of 8; of 32; one run each | 8,605; 12,117 | 335; 243 | 18; 49 | 87; 182 |

The target of 60 µs is far off. In a profile of 373 µs, `net/http` and its socket calls took 135, and all that depends on the number of records about 140. So one record for
several pushes would save at most 40%, and was not built.
