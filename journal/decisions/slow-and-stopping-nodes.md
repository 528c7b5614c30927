# Machines at half speed, and nodes that stop for good

## Half speed

At the production baseline (7bdf6f3e), a tenth of the machines lost 39% of their time to their hosts, and push p99 was 1.6 to 2.4 s. An
[outlier](placement-by-load.md) had to get under 20% of a core, and its speed was measured only from a saturation of 0.75. No node exceeded 0.51,
because the network's work is outside the slots.

A node is now an outlier if it gets under 70% of what its neighbors get, once its delays exceed four times the median by 15 ms (2b926995, d1405bcb).
The delay includes how late the monitor wakes. A tenant also leaves a partition with two outliers, which 2.7% are if a tenth of the nodes is slow.

`congested-cluster --link-mbit 10000 --rate 26000 --burst 1 --baseline-seconds 20 --burst-seconds 10` has six nodes, of which one is paused for 60% of the time.
Its clients follow `/ready`. The figures are push p99 in the worst 10 s from second 30 on, when flushes have begun.

| Version | p99, s |
| --- | --- |
| 7bdf6f3e | 0.30 |
| With the lease, before this change | 1.33 |
| With this change; its first version | 0.04, 0.16; 0.07 |

Each figure is one run. Until the node is an outlier, 15 to 25 s after its start, p99 is 0.15 to 0.18 s. This load does not reproduce the production's 2 s.

It was not measured with a hypervisor's steal. Clients that ignore `/ready` still reach the slow node, and at most one node in eight is an outlier.

- **One threshold for leaving and returning.** A spin of 8 ms usually fits between two pauses, so the node returned after 19 s and left again 3 s later.
  An outlier now averages over 15 s, and returns at 85%.
- **Checking round trips first.** On 33 machines, those with withheld time became outliers for round trips of 113 to 748 ms, and returned every 10 to 20 s.
- **An absolute speed.** On equally loaded CPUs, one pause of 12 s made a node unready for 150 s. It now asks a neighbor for its speed twice a second.

## Stopping for good

Stopping three of six nodes failed all searches for 9 s: the controller replaced them only 5 s after they had gone.

| Option | Why not |
| --- | --- |
| Answer listings after the stop is recorded | A recorded stop counts as knowing every ring version, so a stale answer could omit lines. |
| Each node removes itself on SIGTERM | A rolling restart would change the ring twice for each node, and a node that restarts while leaving ends up removed. |
| Shorten the 5 s | Searches still fail while the placement changes. |

A stopping node now polls its peers (3d6bdc08). If a partition would lose its quorum and three ingesters stay, it runs on for up to 14 s while the controller
replaces it, and flushes meanwhile. The stop of one zone or of the whole cluster changes no ring. In the test, three of six nodes stop together or one
by one under pushes, and no search failed in 12 runs; both cases fail without the wait. It was not measured with a large backlog, whose drain can take longer.
