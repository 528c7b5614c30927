# Settings changes by quorum

## The problem

`admin token revoke` called every node once, and took a connection error for success. Freshness then rested on a poll and a 5 s timer.
A node whose network had just healed accepted a revoked token in 13 of 18 trials, for up to 3.1 s. By reading, a node without the bucket
accepted it without a limit, and a hypervisor's pause defeated the timer that guarded the retention.

## Options

| Option | Why not |
| --- | --- |
| Wait for every node | One dead node blocks a revocation. |
| A lease on each node's copy | It needs a clock, and a paused machine does not see the lease end. |
| Read the bucket for each request | Pushes would stop in a bucket outage. |
| Send the version with appends and listings, and let replicas refuse older ones | See below. |

The last one was the planned design, since it costs no round trip. It was dropped on paper, for a counterexample: the stale node is
usually a replica too. Its own replica stores a push with the revoked token, the other two refuse it, and repair later copies the
record, so the lines appear. It also needed a second mechanism for the requests that contact no replica, and at 100 changes a second
most pushes would be refused once.

## The choice

A change needs two replicas of every partition. A request first gets the newest version from two replicas of any partition, or from the
bucket. That is one call in the access check, so no endpoint can omit it. The timer, the list of rejected tokens and the second check of a
push's retention are gone.

The partitions change, so three more rules were needed. Each has a mutation:

- Two nodes that both missed a change can later share a new partition. So a node reads the bucket before it votes for one, and the announcer
  reads the ring after the commit. This also covers restarts and lost disks, without a write to disk.
- Two replicas of a retired partition get no announcements. They know its fence, so a fenced partition gets no votes.
- A replaced process may still run. Votes carry the ring's generations.

A node with neither a quorum nor the bucket cannot tell a valid operator token from a revoked one, so it refuses both. The token of
`--operator-token-file` does not depend on the settings, and `/ready` needs none.

## Cost

One small call before each request, shared by concurrent ones.
The call could overlap with the decoding of a push, as long as no append starts before it ends.

Three alternating pairs of `ringlog-bench --workload test-scale --rate 4000 --burst 10 --nodes 4` for 20 s, on four cores of a busy machine:

| | Before | After |
| --- | --- | --- |
| Push of the bursting tenant, p50 in ms | 6.5, 6.2, 5.6 | 6.9, 6.6, 5.3 |
| Its p99 | 14.6, 14.0, 12.2 | 17.8, 15.5, 13.0 |
| CPU seconds during the load | 11.4, 11.4, 10.9 | 12.1, 11.9, 10.7 |

That is on loopback; between zones, a request waits for one or two round trips more. At `--rate 10000` with a paused node, neither version
failed a push, and a search's p99 missed its target in one of three runs before and two of three after. Those runs were too noisy to compare.

On nine nodes, with one zone paused for 4 of every 6 s, 912 revocations in 45 s took 33 ms at the median and at most 437 ms. All 5,493 pushes
with a revoked token got 401, and none of the 4,824 other requests failed.

## A slow replica, and unreadable settings

An independent test found two faults that 0d9a875 does not have.

A node kept its last voter unless that took over 25 ms. With 20 ms added to the round trips of one of three nodes, the median push through the
others took 33.6 ms instead of 1.0 ms, and a search 58 ms instead of 22 ms. The first hedge now starts after 2 ms, which gives 1.7 and 23 ms.
Always asking both peers would double the messages. Later hedges keep 25 ms, since they may open connections.

While only `settings/` was unreadable, `remove-node` replaced every partition. The old ones were fenced and the new ones could not vote, so all 43
requests got 503. A replica now tells the controller that it is ready only once it can vote, so the ring change waits instead.

## CPU time of small pushes

CPU microseconds of three nodes for each 5-line push, in three alternating runs of 1.2 s with Poisson arrivals, on four cores of a busy machine.
All but the first row have TLS.

| Variant | 1,000 pushes/s | 4,000 pushes/s | Packets for each push, at 4,000 | Its p50 in ms |
| --- | --- | --- | --- | --- |
| 0d9a875 | 774, 756, 698 | 373, 367, 375 | 5.5 | 3.8 |
| No check | 828, 796, 735 | 375, 373, 389 | 5.5 | 3.7 |
| First version | 1169, 1013, 957 | 512, 510, 527 | 7.1 | 4.1 |
| **No goroutine for the call or its handler** | 916, 930, 892 | 471, 472, 486 | 7.1 | 4.0 |
| That, on the connection of the appends | 924, 944, 880 | 480, 477, 474 | 7.3 | 4.1 |
| That, at most once in 1 ms | 978, 952, 903 | 471, 449, 461 | 6.5 | 5.3 |
| That, at most once in 2 ms | 933, 903, 870 | 395, 401, 404 | 5.6 | 7.2 |

The last row hides the cost at the higher rate, but nearly doubles the latency, so it was not kept. If appends are batched later, one check
before each batch would share its wait.

No way was found to drop the message and keep the promise. A version in the appends fails even if repair checks it: with the third replica down,
a record that only the stale replica shows may have been acknowledged before the revocation, so it must be returned. A short lease, together with
that version, needs no message for a push. But after a pause that no clock shows, a refused push could still store its lines.
