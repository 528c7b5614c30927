# Batching small pushes

## Problem

On `small` (six nodes, 1,000 pushes of 30 lines a second), a push cost 3.2 ms of CPU, of which decoding and encoding took 0.3. The WAL took
23%, the Go scheduler and its monitor thread 31%, and socket writes 9%. Each push was an isolated event on three nodes.

Waiting for other pushes is free only if clients send at their own rate. Clients that wait for each acknowledgement lose throughput in
proportion to the delay, and a node cannot see which kind it has.

## Options

| Option | Result |
| --- | --- |
| A longer fixed commit interval | Shares only syncs, and slows any two concurrent clients. On the closed loop of `varied-mixed`, 8 ms instead of 4 cost 5 to 10% of the throughput, for −1 to 3% of the CPU time. |
| Exempt a connection that was idle only briefly | A pool reuses its newest connection, so a proxy or an open loop looks like a waiting client. Not built. |
| Exempt a tenant that was acknowledged in the last 200 ms | By calculation, a fifth of Zipf traffic is then exempt, and its syncs cancel the gain. Not built. |
| Compare the arrival rate with that before holding | One holding node attracts all waiting clients, so its own rate does not fall. Not built. |
| Hold until a boundary that all nodes share, while pushes arrive in the second half of an interval | On a saturated machine, waiting clients arrived that late too, and lost 30% of their throughput. |
| **The same, but the push must also come 20 ms after the last acknowledgement** | Chosen. A node whose pushes take over 40 ms also stops holding them. |

When each node began a trial on its own evidence, 50 waiting clients of 100 simulated nodes were held for 22% of the time. With common trials it is under 6%.
Waiting clients beside independent ones are held like those, except for a tenant's single client on one node.

## Result of the first version

Three alternating runs on an otherwise idle 32-core virtual machine, with five benchmarks side by side. Median (range).

| | `5dcd682` | `b6e446c` | VictoriaLogs |
| --- | --- | --- | --- |
| Cores at 30 lines a push | 2.77 (2.73–2.80) | 1.15 (1.06–1.22) | |
| Push p99, ms | 17 (16–19) | 76 (73–80) | |
| Cores at 5 lines a push | 5.53 (5.45–5.55) | 2.87 (2.74–3.02) | 3.45 (3.28–3.60) |
| One waiting client: p50, ms | 1.3 (1.3–1.4) | 1.2 (1.2–1.3) | |
| 16 waiting clients of `varied-mixed`, thousand lines/s | 218 (195–235) | 227 (196–265) | |

That is 2.4 times the release, against a target of 3. With a forced compaction after only 24 s of load, `5058e6e` had 1.2 times: 7,550
(7,310–8,240) against 6,250 (5,810–6,300) lines per CPU-second, since that compaction took 66 of its 95 CPU-seconds. There is now one sync
for each interval and node. HTTP, the scheduler and its monitor thread take 42%, because each request still wakes the process.

| Change | Gain by itself |
| --- | --- |
| A limit on the decompressed size instead of the body | The JSON tenth of the pushes had been too large to hold, and syncs were four an interval instead of two |
| A tenant's first push takes a lease without asking | Not measured alone; 17 renewals in 13 s remain on a node |
| Batches do not raise `GOMAXPROCS` | It had stayed at 8 to 32, and a fixed 4 cost 8 to 10% less |
| 9 ms instead of 5 for a batch to reach the WAL (8 was chosen) | 4 to 11% |
| Intervals of 75 ms; not kept | 7 to 18%, but p99 was 87 to 102 ms |
| Two processors at least, instead of four; not kept | 0 to 13%; its effect on searches was not measured |
| No Huffman coding below 16 KiB; not kept | 2 to 13%, for 27% more bytes of lines |

## The port from `3a9f2a9`

- **The wait precedes authorization.** Every request now asks a peer for the [version of the settings](settings-by-quorum.md). Holding a push
  after that would leave one round trip for each push. So the node predicts the tenant from its own settings, charges the request to it, holds
  it, and only then authorizes it. The body is unread by then, so `Content-Length` decides what is small. The other order was not measured.
- **Connections are tracked too.** An agent with a backlog was held whenever its tenant had a second client, or it paused for 60 ms. Three
  consecutive pushes of one tenant on one connection, each within 500 ms, now exempt it. The cost: a pool that carries a single tenant looks
  the same, and is probably not batched.
- **Not ported:** the third replica's wait of 40 ms for another record's sync. It had saved 3.5% in one run, but delays a waiting client
  whenever another replica slows down.

Three nodes, the store and the generator on four CPUs of a shared machine; 1,000 tenants; CPU-seconds of a load of 8 s. Alternating runs on
seeds 811 to 813, with no wrong answer. Median (range).

| | Before | [Timer slack](scheduler-and-memory.md) | Also [coalescing](transport.md) and batching |
| --- | --- | --- | --- |
| `small`, 12,000 lines/s: CPU-seconds | 8.1 (6.2–8.3) | 7.0 (5.7–7.1) | 3.6 (3.4–3.7) |
| Its push p99, ms | 13 (5–22) | 6 (6–12) | 74 (71–76) |
| 1,500 pushes of 5 lines a second: CPU-seconds | 12.4 (11.9–12.9) | | 5.6 (5.1–6.4) |
| Its push p99, ms | 7 (7–11) | | 73 (73–73) |
| 16 waiting clients, 15,000 pushes of 5 lines to 300 tenants: CPU-seconds | 8.8 (7.9–10.8) | | 8.4 (7.7–10.0) |
| Their thousand lines/s | 16.4 (14.1–17.7) | | 14.9 (14.8–15.3) |
| One waiting client: p50, ms | 1.0 (1.0–1.4) | | 1.2 (1.1–1.3) |
| The same in a second series, with a later build | 1.2 (1.1–1.2) | | 1.1 (1.0–1.1) |

Waiting clients that change their tenant with each push gain nothing, and lost 9% of their throughput at the median. The trials explain 4%.

## Waiting clients beside independent ones

An independent test used a sequential client that connected to a random node for each push, as one behind a proxy that balances each
request does. While other tenants sent 340 small pushes a second, its median went from 1.4 to 60 ms, and its rate from 560 to 17 pushes a
second. A client with one connection stayed at 1 ms. One tenant's traffic must not do that to another, so batching was off by default for a while.

| Option | Result |
| --- | --- |
| Hold a push for at most a tenth of the time since its tenant's last one | Bounds the harm, but by calculation half of Zipf traffic is hardly held. Not built. |
| Each node looks for arrivals at a constant phase of the interval | A node sees one push in N, and each node that exempts the tenant blurs the phase for the others. Not built. |
| Exempt a tenant on trial, and compare its rates | About 40 pushes a trial, since nodes learn of it one by one. Not built. |
| **Never hold the first push of a connection** | Chosen. Exact for clients that reconnect. |
| **Replicas decide, and answer in the append response** | Chosen. They get every record of the tenant, so they need no message. In a simulation of Poisson tenants of 1 to 400 pushes/s, at most 1.1% of the pushes were exempted wrongly. |

The earlier exemption of a tenant's single client on one node is gone: it also matched the largest independent tenants. The port had also
omitted the 2 ms for which a batched record waits for others to its peer. Both together took `small` (500 pushes/s for 8 s) from 4.99 and 4.35
to 3.88 and 3.71 CPU-seconds.

Pushes a second of waiting clients, beside 340 a second of 50 other tenants, on three nodes. Single runs of 3 s.

| Client | Batching off | On | Pushes that took over 25 ms |
| --- | --- | --- | --- |
| Reconnects to a random node | 455 | 722 | 0 |
| Has a connection to each node | 488 | 1,234 | 0 |
| Shares the others' connections | 539 | 1,097 | 7 |
| Four such clients | 842 | 775 | 24 |
| One that pauses for 10 ms | 81 | 75 | 7 |

A single client gains, since the others' syncs no longer put it under the WAL's commit interval.

A waiting client that changes its tenant with each push, such as an agent of many tenants, escapes both rules. Its connection is exempt
after eight pushes that each came just after a batch. In the same runs it got 371 pushes a second on one connection, with 7 held, and 266 on
three, with 39 held; eight such clients got 528. The CPU time of open loops stayed within the noise: 447 against 456 millicores on `small`, and
638 against 601 with 5-line pushes. Behind a shared proxy, such a client is still held.

## Where `small` stands

Steady state on four shared CPUs, in millicores: 427 against 872 for `0d9a875` on three nodes at 500 pushes/s, and 917 and 944 against 1,822 on
six nodes at 1,000. That is 2.0 times, against a target of 4. [The profile](push-fixed-costs.md) is flat.

| Tried and not kept | Result |
| --- | --- |
| Trial periods that double after each failed trial | Nodes then try at different times. Four simulated waiting clients of ten nodes were held for 34% of the time. |
| Batching lasts longer after many useful intervals | 50 simulated waiting clients of 100 nodes were held for 13 to 29% of the time. |
| Holding pushes of 180 KB | At 110 a second on each node, 4% fewer samples in the steady state and 13% less CPU time in all, in one run. Their p50 rose from 6.6 to 38 ms. |
| Two processors; one | 407 and 381 millicores against 427, in one run each |
| No forwarding if the shard has most of the nodes (`3a9f2a9`) | 879 and 956 millicores against 944 and 917 |

## Clients that pause, or that a proxy names

Pushes a second of one waiting client, beside 340 independent ones on three nodes. Single runs of 3 to 5 s.

| Client | Before | After | Rule |
| --- | --- | --- | --- |
| Own connection, changing tenants, pauses of 30 ms | 17 | 29 | Six equal pauses in a row on the connection |
| Shared connections, one tenant, pauses of 30 ms | 17 | 28 | The same on the replicas; a record now says when in its interval the push arrived |
| Shared connections, changing tenants, with `X-Forwarded-For` | 19 | 664 | An address that has pushed in the last 500 ms |
| The same without that header | 19 | 19 | None |

**Not kept:** [control intervals](../../experiments/push-batching/control-intervals.patch), for the last row. All nodes hold nothing in two intervals of 50,
and stop batching if more pushes arrive then. That gave the client 270 to 545 pushes a second, but once also stopped a node's batching under an open loop. With
a bound on each trial's effect, detection took 15 s, and `small` cost 758 and 790 millicores instead of 698 and 636. In a large cluster the excess is within the noise.

With the rules that were kept, `small` on three nodes at 500 pushes a second took 628 and 665 millicores, against 1,578 and 1,616 for `0d9a875`, on a busy machine. The code
before them took 636 to 716, so the ratio of 2.5 is no gain of theirs. One closed loop of 5-line pushes took 30.8 CPU-seconds, `935cc03` 31.1 and VictoriaLogs 8.7, at a load average of 87.
