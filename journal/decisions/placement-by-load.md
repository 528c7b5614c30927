# Placement by load

One slow machine set the latency of all tenants. It stayed ready, and took its turn at flushes and rounds. Each coordinator found out by itself,
after 2 s, that its tasks were late, and tried it again 5 to 20 s later.

## Design

Each RPC reply carries four bytes of load in a field of the header that only requests used. Each node compares itself with the median of the
peers that it hears from, and publishes its own verdict. A controller would need the bucket. A verdict by each caller would need many late calls
in a large cluster, and callers would disagree about which cache holds an object.

- **Busy** follows the work, and changes within seconds. It moves flushes and parts of rounds, and with them later searches.
- **Outlier** follows probes of the machine: a spin of 8 ms, round trips, and WAL syncs. It ends readiness and moves all searches.

Queue delay was the obvious signal for an outlier, and was not used. It falls as soon as the work has left, so the node would return and fail again,
and one tenant's heavy pushes could make one node after another unready.

## Results

One run each, of 50 to 80 s, on eight shared virtual CPUs of a machine with a load average of 10 to 50. Nodes had one core. Figures are p99, of
pushes and of incident searches. "After" is the worst 10 s from 10 s after the fault, or for the pause from its start.

| Fault | Nodes; peak lines/s | Before | After | Unready after |
| --- | --- | --- | --- | --- |
| 10% of the CPU | 6; 48,000 | 4.9 s; 3.7 to 40 s | 83 ms; 1.2 s | 4 s |
| 55% of the CPU | 9 with 0.8 cores; 58,000 | 1.9 s; 23 s (on a busier machine) | 176 ms; 536 ms | Never |
| The same, while the others are 80% busy | 9 with 0.6 cores; 58,000 | 3.7 s; 24 to 34 s | 3.7 s; 12 s | Never |
| Round trips of 300 ms | 6; 29,000 | Not run | 26 ms; 150 ms | 3 s |
| Syncs and reads of 200 ms | 6; 29,000 | 67 ms; 4.5 s (all but the sync probe) | 27 ms; 150 ms | 6 s |
| A pause of 20 s | 6; 48,000 | Searches 2.0 to 2.4 s, at 73,000 | 59 ms; 278 ms | |

A run of the pause at 73,000 lines/s collapsed with the new code, with 15,000 refused pushes. A compiler shared its CPUs, and it was not repeated.
The third row, and that run, had an earlier margin of 0.2.

After large tenants began to skip level 0, with a load average of about 50, the runs with 10% (38,000 lines/s), a pause (38,000) and a kill (48,000)
met the targets. The run with 55% did not. Its searches took 1.6 s at a load average of 46 to 76, and 20 s, with 6,700 refused pushes, at 69 to 111.
The other processes probably caused that. In two alternating runs each, on six nodes of half a core at 17,000 lines/s and a load average of 60 to 95, the slowest
incident search took 5.5 and 0.9 s at ac5f71b, 0.8 and 2.5 s at e4d2722, and 1.0 and 1.1 s with large tenants skipping level 0. No push was refused.

## What failed

- **Measuring the speed in a CPU slot.** On the slow node, one measurement waited up to 36 s for its slots, and the monitor with it.
- **Busy from 0.2 above the median.** The node with 55% then settled at 77% of its capacity, and searches took 2.4 s. A slower node needs no higher
  saturation than its peers. With 0.1, and with busy nodes last among the builders, they took 0.5 s. The two changes were not measured apart.
- **Leaving a slow disk to hedges.** Pushes did not notice it, but a scan reads each record by itself, and each coordinator had to lose a task to learn that.

## False outliers

An independent test found these, and each now has a test.

- **Own work counted as stolen time.** In three of five runs on equal, saturated nodes, one was unready for 12 to 14 s. With half of a core, the spin of 8 ms
  outlasts the runtime's time slice, and then waits for the node's other goroutines: five of ten measurements were 3 to 7%. The CPU time of the process now
  counts too, which gave 44 to 67%. Four spins of 2 ms gave 86 to 100%, and were dropped. A kernel that books stolen time to its processes now hides it.
  A node with 10% was unready after 4, 4 and 9 s before the fix, and after 3, 4, 6 and 9 s with it, mostly for its round trips.
- **An unready peer counted among the two that must remain**, so a restart beside a slow node left one of three ready. Such a peer now sends no report.
- **The warm-up began with the process**, so a long catch-up used it up. It now begins with readiness.
- **An idle WAL has no sync time**, and the lower median of two peers is the minimum, so equally slow disks were outliers. I/O delays now use the upper median.

## Costs and limits

An idle node samples itself ten times a second, and probes four peers twice a second. Saturation counts only work in slots: a node with 10% was
fully occupied by its replicas at a saturation of 0.01. A slow path to the bucket or to clients is not probed. A saturated node
[forwards pushes](pushes-on-a-saturated-node.md). The hedge delay of tasks is twice the mean latency plus six deviations, as for other calls,
rather than an exact percentile; its gain was not measured by itself.
