# Throttled reads wait

**Problem.** S3 limits the GETs of a prefix, and all objects of a tenant share one. A cold search of 2,000 objects at 100 GETs a second failed with 503, although it needs 20 s
of its 60. A read had five attempts, so with many refusals one of the 2,000 always ran out. The coordinator then repeated its task on another node, which read everything again.

| Option | Result |
| --- | --- |
| Repeat a throttled read until its deadline, with the existing backoff | Chosen. It is three lines, and covers the manifest too. |
| A window for each prefix that shrinks on `SlowDown` | Not built. The backoff already holds 64 reads to about 100 attempts a second for each node. |
| No hedges of tasks while throttled | Not needed: no object was read twice. |

`go test ./test -run ThrottledSearch -v -throttled-objects 2000 -throttled-rate RATE`, three nodes, one run each:

| Rate | Duration | Least possible | Permitted GETs | Refused GETs |
| --- | --- | --- | --- | --- |
| 100 | 20.8 s | 20.0 s | 2,001 | 5,672 |
| 330 | 7.2 s | 6.1 s | 2,003 | 2,504 |

A read that waits keeps its permit among the node's requests, so a throttled tenant would hold all 64. A node now has 96, of which one tenant gets 64.
Writes, and reads without a deadline, still end after five attempts.
