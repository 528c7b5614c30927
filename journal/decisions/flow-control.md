# One flow control for pushes

The first version protected pushes with a shedder, an append window, burst reports in replies, delegation, offloading,
diversion, a sampler and a hot-stream sketch. Most of them read a CPU percentage, which a CPU quota falsifies, and a
resumed node refused pushes because its pause looked like overload. This entry replaces the mechanisms of
[admission](admission.md), [burst isolation](burst-isolation.md) and [hot-stream spreading](hot-stream-spreading.md).

## Options

| Option | For | Against |
| --- | --- | --- |
| Byte credits in the replies of replicas | The receiver knows its WAL queue | It cannot see the queues of the kernel and the network, or a forwarding node's. Among 1,000 senders a credit is smaller than one push. Not built. |
| One latency window on the node that the client reached | Sees every queue; no message fields | A burst fills it for all tenants. Not built. |
| Two such windows, with a lower target for bursts | The burst's window closes first (I9) | Two targets to choose |

The third is built (`admission.Window`). A push waits in its window before it is decoded, and is refused after 2.5 s,
which outlasts the detection of a silent node. The old mechanisms were removed together, not one at a time, so there is
no figure for each.

## Measurements

Single runs on one-core machines, at b6acbb0.

| Scenario | Result |
| --- | --- |
| 30 nodes, the full burst and the search mix, 130 s | Push p50 43 ms, p99 375 ms; 7 pushes got 429 |
| 9 nodes, 30 tenants burst, 137,000 lines/s offered plus resends | Goodput in 10 s windows: 57, 53, 55, 52, 44 and 48 thousand lines/s. Tenants within their baselines: p99 0.75 to 1.26 s, ten 503s that were resent |
| 9 nodes, 100,000 lines/s within baselines, with resends | 77, 71, 64, 68, 62, 64 and 61 thousand lines/s; no collapse |

In the second scenario the burst window stayed at its minimum, and pushes waited in the scheduler behind flushes and
rounds. Most received bytes were the bodies of pushes that were then refused.

A repeat of the second scenario at 7822f7b, with 20,000 lines/s of baseline for 3 minutes, acknowledged only about 31,000 lines/s and
produced no report before its machines were released. It was not analyzed.
