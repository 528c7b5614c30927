# The third copy as a hedge

**Problem.** Two of a record's three copies cross zones. By the estimate in `docs/scaling.md`, that is the largest item of the bill, yet a push needs only two disks.

**Decision.** `--omit-third-copy` reuses the rule for a lagging replica: one rank gets the record only if another fails, demands it for its quorum, or is silent for 100 ms.
That rank is the last one in another zone. The first rank always gets the record, since it encodes most slices. While a replica is unhealthy, all three get it.
Repair already leaves a record on two reachable replicas alone, so no protocol changed.

`dense` with six tenants, both variants at once on four CPUs; one pair for each row.

| | Bytes a line between zones | µs a line | Push p99, ms |
| --- | --- | --- | --- |
| Three nodes, 18,000 lines/s | 1,193 → 619 | 73.3 → 64.6 | 70 → 77 |
| Six nodes, 12,000 lines/s | 1,194 → 619 | 96.1 → 84.7 | 40 → 43 |

One run with a kill and one with a pause, each on six nodes with searches, compared all 480,000 lines without a violation. They had 1,206 and 1,245 bytes between zones,
which includes the searches and the repair; there was no such run without the flag. The simulation does not cover the flag.

**It is off by default.** The design promises three replicas. With two, every unflushed line depends on two given disks, and a push waits for the slower of two
replicas instead of the second fastest of three. On a cluster with slow machines, that may cost far more than the figures above. It has not run on one.
