# Queries on a saturated object store

## Problem

On 12 machines with four store processes of about 100 MB/s each, searches of every tenant took 30 to 60 s for three
minutes after all nodes had restarted with cold caches, and publishing starved. In another run, one of 48 store
processes became slow. Each node kept about 400 connections to it, half of them still being dialed, and reads of it took
all of the node's 128 read slots.

## Choice

- **Connections.** Each endpoint has two pools of at most 192: one for range reads, one for everything else.
- **A window for each endpoint** limits the bytes of query reads in flight. It halves while most reads take more than
  twice the lowest recent latency plus 150 ms plus their transfer time at 20 MiB/s, and otherwise grows by a quarter in
  each round. The queue thus forms in the node, where it is fair by tenant. A fixed latency target was rejected, since it
  would throttle a distant, idle store.
- **No hedges** of reads or tasks while an endpoint is saturated, and no read that would end after its deadline.
- **Small queries have a scan pool of their own** while the main one is full. Goroutine dumps showed tasks waiting for
  scan memory, whose holders waited for the store.

## Measurement

Six local nodes, 12,000 lines/s of `test-scale`, 20 reads/s, and two stores behind proxies of 8 MB/s each from the
moment when all nodes were killed and restarted. The block cache was cut to 2% of the querier's memory: with the default,
so small a data set never saturated the store. One run each, side by side, on a machine with a load average of 65 to
100. Object keys are random, so the two stores' shares differed between the runs. The counts cover the minute after the restart.

| | Before | After |
| --- | --- | --- |
| Reads: p90, p99, maximum | 3.1, 9.5, 14.8 s | 1.5, 3.4, 5.9 s |
| Reads: median | 0.17 s | 0.32 s |
| Slowest of 12 searches by the smallest tenants | 2.0 s | 0.7 s |
| Flushes uploaded, and failed uploads | 33, 3 | 69, 0 |
| New connections | 1,537 | 296 |
| Hedged or retried tasks | 807 | 28 |

The median is higher, and the flushes got their share of the bandwidth.

The stall appeared with one store at 100 MB/s and the other at 4 MB/s, at a load average of about 40. Without the
changes, it lasted until the limit was lifted, a minute later.

| | Before | After |
| --- | --- | --- |
| Reads: p90, p99, maximum | 10.2, 48, 60 s | 1.8, 6.0, 14.5 s |
| Failed reads, of 1,999 | 15 | 0 |
| Slowest of 12 searches by the smallest tenants | 7.7 s | 1.7 s |
| Flushes uploaded, and failed uploads | 2, 17 | 32, 4 |
| Connections of all nodes to the slow store, after 20 s | 141 to 175 | 50 to 64 |

`BenchmarkColdSearchOverThirtyDays`, on a healthy store with 50 ms of latency, took 274 ms before and 275 ms after.

## Wrong guess

The first version let every abandoned request finish, to keep its connection. Its completed reads had 30 to 40% more bytes, and
the p99 of reads rose from 1.7 s to 2.8 s at 15 MB/s. The likely cause is that the hedge delay ignored a read's size, so
that the hedged reads were the largest ones. The delay now includes the transfer time, and only requests of up to
256 KiB finish.

## Limit

Tasks that wait for one slow endpoint still hold scan memory, so they delay large queries that need only other endpoints.
