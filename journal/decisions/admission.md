# Admission and overload

A tenant must get exactly 10 times its baseline through any mix of nodes, also while one of them dies, and must be held
under 11 times. Under overload, tenants within their baselines must not be refused.

## Sharing the rate

| Option | Outcome |
| --- | --- |
| Each distributor leases a fraction of the rate | Not built. When traffic moves, as it does when a node dies at the peak, the survivors refuse until their fractions catch up |
| Every distributor reports its use to every other | Not built. Quadratic in the size of the shard |
| A lease is a number of bytes that may be admitted before reporting to one coordinator | Chosen |

Each distributor admits from its own copy of the whole token bucket, and a renewal replaces that copy with the
coordinator's. A stale copy is optimistic, so a lost message or a dead coordinator never refuses anything, and excess is
repaid as debt. The price is that each side of a network split admits the full rate.

Debt also admits a push of any size. A bucket that held the largest push, 40 MiB, would let a tenant with a baseline of
100 kB/s send 17 times that in a minute. The allowance is 4.5 s and the refill 10.1 times the baseline, since
(60 × 10.1 + 45) / 60 = 10.85 leaves room for one round of late reports.

In the simulation of `account_test.go` (1 to 30 distributors, three baselines), 20 times the baseline gives 10.76 to
10.85 in the first minute. Ten processes gave 10.83. The simulation also found a bug: with a fixed initial lease, 30
distributors reported more than the whole allowance at once, and 241 pushes at exactly 10 times were refused.

Hedged and failed pushes are refunded. On a busy machine 1 to 2% of forwarded pushes were hedged, which is comparable
to the 1% by which the refill exceeds the limit.

## Overload

Three processes with `GOMAXPROCS=1` and 256 MiB, 365-byte lines, and the ten largest of 300 tenants at 10 times their
baselines. Each row is one 10 s window on a shared 32-core machine whose load average varied from 20 to 125, so goodput
is comparable only roughly. The best run without refusals took 234,000 lines/s.

| Version | Offered lines/s | Goodput | 503s | Copies in level 0 | Load average |
| --- | --- | --- | --- | --- | --- |
| Shedding by latency and CPU only | 260,000 | 71,000 | 153 | 1.48 | 125 |
| + a fair window of unacknowledged records | 260,000 | 213,000 | 0 | 1.002 | 74 |
| The same | 570,000 | 137,000 | 5,470 | 1.065 | 80 |
| + refuse a backlog, judged by admitted bytes | 570,000 | 176,000 | 3,820 | 1.007 | 26 |
| + judge the baseline by offered bytes | 680,000 | 172,000 | 45 | 1.010 | 21 |
| + one decrease for each round trip | 680,000 | 133,000; one node stalled | 1,239 | 1.051 | 19 |
| + waiters bounded by memory (two runs) | 680,000 | 152,000; 150,000 | 0; 6 timeouts | 1.027 | 46 |
| The same, beside those two runs | 260,000 | 139,000 | 0 | 1.019 | 46 |

Tenants within their baselines got no 429 or 503 in any run. They saw timeouts in the run with the stalled node.

What went wrong, in order:

1. Bounding memory was taken for backpressure. Records overflowed the replicas' WAL queues, were resent under new IDs,
   and the copies that one replica had taken were repaired too. The window makes them wait at the distributor.
2. CPU utilization never reached the threshold on an oversubscribed machine. Time in the node's own queues does not
   depend on that.
3. The fair queues held a bursting tenant near its baseline, so by its admitted bytes it was within it, and it queued
   until it timed out. The baseline bucket now pays for offered bytes.
4. Cutting the limit in every window kept cutting while the old queue drained, and left CPU idle. With one cut for each
   round trip, goodput at 260,000 offered went from 187,000 to 207,000.
5. One node then stopped answering at 99% CPU. The probable cause is up to 1,024 waiting connections for each tenant
   filling the heap; no profile was taken. With the total bounded, nodes had under 500 open files, and none stalled.

Goodput at three times the capacity is about 75% of the best run, not the 90% aimed for, although it matched a lighter
run on the same busy machine. A refusal still costs an HTTP request and reading its body. This needs a quiet machine.

## Memory

A weighted fair queue does not fit request bodies: a reservation lasts as long as the client takes to send, and a heavy
waiter blocks everyone behind it. `MemoryBudget` uses the dynamic threshold of shared switch buffers instead. Under a
limit of 256 MiB, a 14 MB push peaked at 68 MiB resident, six at once at 165 MiB, and a following series of 40 MB pushes
and a gzip bomb at 221 MiB.
