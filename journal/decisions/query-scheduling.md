# Query scheduling

Pushes must come first even on one core, and 100 heavy queries must not delay small ones, of their own tenant or of
another. Figures are from single runs on a shared, busy machine.

## Yielding to the network

Go has no goroutine priorities, and polls the network only when nothing is runnable or else every 10 ms. A scan that
calls `runtime.Gosched` stays runnable, so a push waits in its socket buffer. `BenchmarkRoundTripDuringScan` measures a
loopback round trip with `GOMAXPROCS=1` beside a scan that yields every millisecond:

| Yield | Mean | p99 |
| --- | --- | --- |
| `runtime.Gosched` | 20.5 ms | 27.2 ms |
| Read a pipe that another goroutine then writes | 2.0 ms | 2.2 ms |

Only the poller can wake the pipe's reader, so the scan resumes after a poll. It is used only while every slot is taken.

Two alternatives were not measured. A short sleep either expires before the poll or is rounded up to a millisecond of
idle time. A low-priority worker process would give the kernel's preemption, but needs a second memory budget and a copy
of every record that it scans.

## Memory without deadlock

A task reserves its memory once, reads its input, and only then takes a CPU slot. A cell may wait for record holders, so
holders have their own pool. A result grows without blocking; if it cannot, the query drops it, waits for four times the
size, and starts again. No query therefore waits while it holds a result.

## Isolation

Four nodes with `GOMAXPROCS=1` and 256 MiB, 8,000 lines/s, 30 tenants, 20 ms of bucket latency; the largest tenant keeps
100 full-range queries running for 25 s. Each row adds a change to the row above. Figures are p99 in ms, but the two
search columns have only 25 to 41 samples, so theirs is the maximum.

| Version | Neighbors' reads | Neighbors' freshness | Neighbors' pushes | Own incident line search |
| --- | --- | --- | --- | --- |
| Without heavy queries | 117 | 43 | 18 | 64 |
| Fair queues; priority by work done | 6,543 | 897 | 79 | 3,678 |
| A tenant holds at most 2/3 of a pool; log results have their own pool; the coordinator merges in a CPU slot | 296 | 308 | 62 | 3,000 |
| Priority by work planned | 264 | 151 | 50 | 245 |

Both first guesses were wrong. A fair queue does not help when the holders keep their permits for seconds, as result
memory is kept; that needs a reserve. And "least work done first" favors newcomers: 20 heavy queries began each second,
and each sent its first 16 tasks at the best priority.

Peak RSS was 176 MiB. In another run, 30 concurrent substring counts over 1.1 GB on three such nodes (without
`GOMAXPROCS=1`) were all exact, took 21 s together, and peaked at 194 MiB.

Push p99 still nearly triples. Response encoding, RPC encoding and bucket reads run outside the slots, which is the
likely cause; it was not profiled.

The cause turned out to be the coordinator's merging and evaluation. [Bursts and isolation](burst-isolation.md) has
that, and the comparison with a low-priority process.
