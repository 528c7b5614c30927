# One list of slow machines

## The problem

In [the production run of 94c957e7](../measurements/full-size-with-slices.md), nodes became unready 314 times and ready again 309 times, and the slowest
node's mean push took 2 s at the baseline. The first guess was that an unready node has no load, and so looks healthy. The logs and the machines' records
show three other causes:

| Cause | Evidence |
| --- | --- |
| The limit of one node in eight kept those with the least IDs, and each node computed it from the reports that it had | Node 84, the second slowest, was ready again after 3 to 8 s, although a verdict held for 10 s. 141 of the 309 verdicts ended before that |
| Work made outliers | 224 verdicts were for round trips, all in the burst. 176 of those were on nodes whose hosts withheld under 30% |
| Each node knew only the outliers that it had called | Nodes disagreed about owners and table nodes |

On the slow nodes, pushes waited for the window, for their forward and for their body. Their CPU slots were nearly empty (0.4 to 0.7 of 8 for pushes): the time
went to the network, which runs outside the slots. Peers logged "no reply for 1s" 52,000 times, most often of those nodes.

## Steal time predicts the latency

The ratio is stolen time over stolen plus running time, in 5 s samples of all nodes at the baseline.

| Ratio | Samples | Mean push, ms: median; 90th percentile |
| --- | --- | --- |
| Under 20% | 1,502 | 25 to 27; 36 to 40 |
| 20 to 40% | 506 | 28 to 33; 45 to 53 |
| 40 to 50% | 87 | 35 to 51; 62 to 148 |
| 50 to 60% | 42 | 62 to 75; 175 to 342 |
| 60 to 70% | 26 | 181 to 206; 703 to 839 |
| From 70% | 41 | 983 to 2,011; over 2,400 |

The worst machines had 76 to 85% already while they were idle, when only 12 to 16% of all their time was stolen. So this ratio outlasts the work, and the fraction
of all time does not. Idle healthy machines reach 40% by their wake-ups alone, which is why a tenth of the time always counts as running. From 8 to 21 of the 126
nodes exceeded 40% at a time, so the limit is now a fifth.

## Options for a common list

| Option | Why not |
| --- | --- |
| In the ring | Each change is a ring version, which all nodes read from the bucket |
| At the ring controller | It polls two nodes every 2 s, and may itself be slow. All nodes would have to call it |
| Each slow node tells all others | The slowest machines would open a connection to every node |
| **Gossip of claims, ranked by each reader** (fa1ba9f8) | Chosen. About log3(N) connections a node, and no message without a slow node |

A claim expires by the clocks, on which [the nodes agree](../../docs/clocks.md) anyway. With relative lifetimes, two nodes behind a slow link would renew a dead node's claim for each other.

## The burst window (91ba2bec)

The same run refused a burst while nodes were a fifth idle. Its probes of link delay measured the queues of busy CPUs, and were deleted with the pacing of the bucket's
traffic (0a5ab011). But latency alone cannot tell the two apart either: a queue of 50 ms on each of two or three links adds about as much as busy CPUs did. A full link also loses
packets, so the target is now 200 ms, and 80 ms only while 0.3% of the node's TCP segments are lost. Duplicates do not count, since a paused receiver causes those.

## Ring changes (5a5db6ac)

The 37 ring versions were 12 placements. Each added one or two partitions, and only the killed node was ever down, for 3 s. So they came from the rule that replaces
a partition whose replicas have required a third for 5 s. Near most, some node's WAL had 0 to 3 syncs a second for 10 s, and slow nodes were silent for seconds. The log did not name the
partition, so which of the rule's two conditions held is unknown. Up to two such partitions of a large ring now get 35 s. Freezing the ring while many partitions lag was not built: never more than two were due.

## The next run, and congested nodes (2a2fa324)

At d6a115ef, all nodes listed the same number of outliers, peers were reported unreachable 2,600 times in 4 minutes instead of 56,000 in 8, and congestion changed no ring. At the baseline, push p99 was
0.19 to 0.20 s once the list had formed. Nodes lost under 0.3% of their segments, so the target of 200 ms applied. Without work, machines with 60 to 75% of steal time mostly had round trips of 5 to 50 ms.

The burst still got 155,000 refusals, and had a p99 of 2.9 s. They came from 27 nodes, about four at a time, whose **own** round trips took 200 to 900 ms, against a median of 13 ms. The guess that partitions
with two outliers caused them was wrong: those explain 3%. These nodes had 10 to 35% of steal time or slower processors, and 15 to 20% of idle time, at which their tunnels no longer kept up.

| Idle time of a ready node | Round trip, ms: median; 90th percentile |
| --- | --- |
| 12 to 16% | 44; 257 |
| 20 to 24% | 17; 78 |
| 28 to 32% | 9; 35 |
| 40 to 44% | 7; 14 |

A third of their slots were in use, so they were never busy, and the list of outliers was full, with up to 8 of its 25 nodes already recovered. Refusing did not relieve them: with the new connections
of the retries, they handled 23,000 packets a second instead of 18,000.

A node with a queue now gives up its slices and forwarded pushes, and then is unready for seconds, outside the list. Making it an outlier would move tables about once a second. With 12 nodes on four cores, one behind
a link of 26 Mbit/s and 400 ms of queue, other tenants' p99 in the first 10 s of a burst was 0.22 s instead of 1.83 s, and no attempt failed instead of 16. That is one run each. A first version, which
required some saturation, let that node return too early, and gave 1.33 s on a link of 32 Mbit/s.

At [the full size](../measurements/full-size-several-owners.md), with this and other changes, a burst of 5 minutes got 4,800 refusals instead of 155,000 in half that time. Other tenants' p99 was 0.12 to 0.17 s at the
baseline and 0.21 to 0.47 s in the burst, except for 2.7 s in its first minute, in which generators dropped 4,100 pushes unsent. Nodes became congested about 50 times a minute, and only the killed one changed the ring.
Most of the remaining refusals were those of one node with 30% of steal time, each time that it returned. The list was at its limit for half of the run, which ended 75 of 134 verdicts.
A returning node probably refuses because its measured throughput has decayed. It now refuses no upload until 2.5 s after its return, and a recurring congestion holds for up to 96 s instead of 24.
Claims also rank by absolute speed now: relative to its neighbors, a node's rank changed with the list, and two slow neighbors displaced each other in a test. That run had none of these changes.

## Full links, with slices

`congested-cluster` at 37132b07, on four cores, with [the method of the earlier runs](refusals-before-the-body.md). Slices read no level 0, so the links now carry about 18,000 lines/s, and the
tool's default burst **is no overload any more**. "Agents" ignore `Retry-After`; with a queue, each sends no new push while it retries one.

| Offered lines/s; clients | Runs passed | Lines/s | Lowest/peak | Others' p99, s | Others refused |
| --- | --- | --- | --- | --- | --- |
| 16,700 | 5 of 5 | 16,700 | 97 to 100% | 0.25 to 0.38 | 0 |
| 19,600 | 1 of 1 | 17,700 | 93% | 0.93 | 0 |
| 19,600; agents with a queue | 0 of 1: a p99 of 1.5 s after 30 s | 18,000 | 96% | 0.86 | 0 |
| 48,000 | 0 of 1 | 17,300 | 92% | **4.0** | 1 |
| 48,000; agents with a queue | 0 of 1 | 17,600 | 92% | **1.4** | 0 |
| 20,800; agents without a queue, at b59d6b17; at c5c249a5 | 0 of 2 | 12,600; 12,500 | **57%; 64%** | **18; 9.5** | 1,313; 315 |

The first 10 s set the p99 of a threefold burst, since its bodies cross the link until the first refusals have shrunk the receive buffers. Agents without a queue still collapse the links: 1,000
refusals a second each cost a handshake and 7 KB, or a whole body on a reused connection. Those costs are estimates, and no remedy was tried.

With one narrow link among twelve nodes, other tenants' push p99 in the burst was 0.17 and 0.26 s at 4ea045b6, and 0.31 and 0.21 s with the longer hold of be644df5, in two pairs of runs on idle CPUs.
