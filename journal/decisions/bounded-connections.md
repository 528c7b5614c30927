# Bounded connections in a large cluster

## Problem

On [282 machines](../measurements/300-machines.md), a node had 159 connections under load and 282 after a zone's heal, and searches missed their targets
during the cut. That network delays the first packet to a peer. `ringlog_rpc_new_connections_total` now names the method that opens each connection.

| Cause | Change |
| --- | --- |
| Any node forwards pushes to any node of its zone. Among 980, most would need a handshake (calculated). | A relay, in zones of 48 or more: about 35 connections that stay open |
| A coordinator learned by a timeout, for each worker, that it was cut off. | It infers a zone's outage from four of its nodes. |
| In a cut, each distributor moved its tenants to partitions that only looked healthy, because it had not tried them. | Those count as degraded too. |
| A node that was cut off asked six new random peers in each check. | It keeps its sample for 11 checks. |
| Each failed connection redialed for up to two minutes, and all returned at the heal. | Beyond eight, unused ones end after 5 s. |
| A late call on a new connection opened a second one for its probe. | They share it. |

Groups of relays follow the hash of a node's ID. A grid by index would be even, but one removal would replace nearly all connections at once. It was not built.

## Results

150 node processes shared 28 cores with other work, at 3,000 lines/s over 3,000 tenants, with a 10x burst. One zone had its own network namespace, and was cut off from
second 50 to 90. One run each. "After" is 1ae1abb4, which lacks the third change. The changes were not measured apart.

| Through the other zones | Before | After |
| --- | --- | --- |
| Slowest incident search in the cut | 351 ms | 107 ms |
| Worst push p99 of 10 s, bursting and quiet tenants | 163 ms | 54 ms |
| Connections 30 s after the heal, on a node that was cut off; on the others | 94; 88 | 62; 77 |
| Failed connection attempts | 50,900 | 31,500 |

An earlier run of the old code was short of CPU time, and collapsed. It showed that hedged pushes feed an overload, since each opens three connections. That remains.

On 282 machines, 436a1af6 (one run, also without the third change) opened 19 connections a node for forwarding, and had 222 in all after the heal. The slowest histogram took 2.2 s instead of 5.1.
The minute with the cut opened 14,200 connections for appends, against about 850 in other minutes. The third change addresses those, and has only a unit test.

## What remains

- Push p99 was again about 800 ms in one window after the heal. Only the first generator saw that: its quiet tenants had 1,307 ms, and those of the others 88 and 76.
  Its inbound traffic nearly doubled then, so the cause is probably on its machine.
- In the other windows, the bursting tenant's push p99 was 90 to 233 ms, against at most 177 in the first run. That may be the relay's cost, or the machines'.
- Listings open most connections: any node coordinates any tenant's search. Forwarding a search to a node of its shard would bound them.
- A node of a small tenant's shard that is not in its first partition appends over new connections.
- The controller polls 96 nodes at a time, so a round can take 5 s while 326 are cut off (calculated).
