# A lease of the settings

## The problem

Each request waited for a [vote](settings-by-quorum.md) on the settings. At 4M lines/s on 126 nodes (7bdf6f3e), 44% of the pushes in progress
were in that call at the baseline, half of them on one slow node, and 31% in the burst.

## Options

| Option | Result |
| --- | --- |
| Trust a vote for 2 s | In `congested-cluster`, other tenants' p99 fell from 1.9 to 1.1 s (one run each). A revoked token works for 2 s more. |
| The same, and every change waits 2 s | Safe and short, but a script that creates tokens one by one would take 2 s for each. Not built. |
| Wait until every node of the ring has answered, or for 2 s | A removed or replaced process still gets votes, and no ring names it. Dropped on paper. |
| Check the version in the replicas' replies | The counterexample of the earlier entry stands: the stale node's own replica stores the push. |
| **Voters remember their holders** (523b6e5f) | A change costs one more round trip, and up to 2.2 s only just after a node has become unreachable. |

The quorum of an announcement already includes a voter of every lease, so that voter calls its holders before it answers. No node needs a list
of all holders, and a node's cost is two small calls a second at any cluster size. Three cases lack such a voter, and wait 2.2 s: a restarted voter,
a retired or lost partition, and a survivor that answers for a quorum. Each has a test and a mutation. Three of those tests at first passed
without their rule, because an unrelated lease made the change wait anyway.

The caches of encoded votes and the search for a quorum with the node's own vote are gone, since votes are now rare.

## Results

`ringlog_settings_lease_misses_total` was 0 on the two nodes that were examined after a run of `congested-cluster`, one of them paused for 60% of the time.
A seeded test pauses one process at each of 240 steps of two changes, for up to 4 s, and isolates it in half of the runs.

## What it costs

- **A hypervisor's pause that stops all clocks of a machine is no longer covered.** The earlier entry rejected leases for this reason, and no local
  check can see such a pause. The node uses old settings until its next renewal, at most 0.5 s later, or for 2 s if it is isolated too. A suspension is
  covered, because the wall clock can shorten a lease. Erasure, compaction and rule evaluation still use the vote, which needs no clock.
- A paused replica is absent for 2.2 s longer during a change. In one test its peers then became an in-sync pair, so it needed both for a quorum.
