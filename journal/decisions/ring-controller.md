# Ring controller

## Problem

One bucket has to coordinate up to 1,000 nodes. A change should be writable within seconds and a controller should fail
over within 15 s, while an idle cluster sends almost nothing.

## Finding nodes and changes

| Option | Idle cost at 1,000 nodes | Outcome |
| --- | --- | --- |
| The controller lists and reads the registrations each second | 1,000 requests/s (calculated) | Rejected |
| Every node polls the ring or the lease every 3 s | 333 requests/s (calculated) | Rejected |
| Nodes report by RPC when they need something; the controller's polls announce versions | 1 request/s by the controller (measured), 6.9 lease reads/s (simulated) | Chosen |

The controller acts only on replies to its own polls, so a node that it cannot reach never joins. The registration
object only hands out generations.

Measured with 1,000 real services in one process on 12 threads, over loopback, with replicas that hold no data: all
joined one ring in 3.7 s. With 20 ms of bucket latency, one more node was writable after 4.4 s and the old placement was
retired after 12.7 s. That took 4 versions and 4,027 bucket requests, one read per node and version. The stored ring
is 23 KB and takes 14 ms to decode, so all nodes' decoding on the same threads is a large part of those times.

## Watching the lease

A fixed list of candidates fails when the list is in a lost zone. Instead, every node reads the lease twice, 3 s apart,
and then pauses for a time proportional to the cluster's size. In simulation, failover takes 9 to 10 s from 3 to 1,000
nodes.

The first version drew the pause from 0.5 to 1.5 times its mean. The 1,000-node run showed no lease reads at all in its
first idle seconds: the nodes had started together and were all pausing. A controller that failed 10 s after the start
was replaced after 152 s in simulation. The range now starts at 0, which gives 9.3 s.

## Layout

Every change fences and drains the whole old placement, so keeping partitions saves read set size, not data movement.
The planner keeps what it can, fills the gaps with the least loaded nodes, and moves replicas until the counts are even.
At 1,000 nodes it takes 5 ms; a join or a removal replaced 2 partitions, and a replacement 4.

Shards use rendezvous hashing over tokens, not a walk along a ring: a larger `k` extends the shard, a new token changes
at most one of its partitions, and tenants that share one partition are no more likely to share the next. With 1,000
partitions a lookup averaged 0.15 µs over 300 tenants, and 5.9 µs when 30,000 tenants in rotation defeat the cache of
8,192 slots.

## Replacing dead nodes

The peers' silence alone is not enough. After a ten-minute zone outage, the first nodes to return end the outage, and
the rest, silent for ten minutes, would be replaced seconds before they return. The controller's own observation
therefore restarts during an outage and must cover half of the dead timeout.
`TestLostZoneAndItsGradualReturnCauseNoChange` fails without that rule.

## Checks

3,000 seeds of `TestRandomFaultsAreSafeConvergeAndReplayExactly` passed once; 12 run by default. Removing the T1, T4 or
fence version condition from retirement, or letting three partitions lag, each fails a named test.

One run with six real processes at 3,000 lines/s killed a node, added a seventh while it was dead, and restarted it after
73 s. The join, the replacement (62 s after the kill) and the rejoin were each writable 0.16 s after their placement was
added, and retired the old one within 1.2 s. The checker found no violation in 1,748 answers.
