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
