# Partition tasks

**Status: off by default** (`--experimental-partition-tasks`), and only for filtered backward searches.

## Problem

At the production baseline of 7bdf6f3e, listings took twice the CPU time of all scans. Since afbbd42f, one node coordinates all queries of a
tenant, so the coordinator's cost for each source can no longer spread over the cluster.

A profile of 30 one-core nodes at afbbd42f (a tenant on all 30 partitions, 12 searches offered a second, 20 s, on a crowded host) had 63.8 CPU seconds:

| Work | CPU seconds |
| --- | --- |
| Tasks | 15.0 |
| Listings on the replicas | 2.4: CBOR 0.7, record lists 0.8 |
| Listings on the coordinators | 2.2: CBOR 0.9, merging the records 0.6 |
| The rest of the coordinators | About 3.7 |

A benchmark with sources of 8 entries gave the coordinator 3.5 µs for each object: 160 ms for the 45,000 of a bursting service. A sixth of that formatted keys.

## Options

| Option | Result |
| --- | --- |
| Omit the set of flushed IDs from a listing that has no level-0 object | On by default. The set has a range for each writer, so a listing of a large tenant was quadratic in the cluster's size. No record of the listing can be in it |
| Share one listing among concurrent queries | Not built. At 6 to 12 searches a second and 20 ms a listing, few would share |
| One source for a run of consecutive records | Not built. Counts, ties and tails name single records, and a commit splits a run |
| Fix a root first, and keep records for 5 s after their commit | Not needed for log queries: their result is a set, so the manifest may be read after the tasks, as it is after a listing |
| **A replica lists its partition and scans the records as their coordinator** | Built. It reuses the quorum read and the search unchanged, and returns the listing without its records |

## How it stays right

- The coordinator applies the checks of an ordinary listing (ring confirmation, requirement) to the returned responses, and only then reads the manifest.
- A task never continues another. A replan inside a task, or a second task with a larger quota, lists again and scans from the start. Two listings
  may come from different quorums, and one may show as a level-0 object what the other shows as a record.
- Any failure falls back to an ordinary listing. So do many ties at the limit, since resolving them needs the records again.

A third of the seeds of the reference tests use the tasks, including those with deletions. `TestPartitionTasksMatchReference` adds moving data and failing tasks.
Of four injected bugs, three failed it; the fourth, unresolved ties, got its own test. The real cluster matched the naive evaluator for 24 seeds
(`go test ./test/differential -seeds 24 -serve-arg=--experimental-partition-tasks=1`).

## Measurements

On 33 machines at a quarter of the production burst, without partition tasks, the owner spent about 0.5 cores on coordination with slices, and 1.4 with rounds
and a backlog. In the latter run, most of that merged listings, and sorted, routed and replanned records. Those loops mostly wait for cache misses, so tuning them was dropped.

On 8 local one-core nodes at 22,000 lines/s, two alternating runs each showed no difference: 63 and 65 µs a line without the tasks, 59 and 72 with them.
That tenant has too few records. **The gain is therefore unmeasured.**

## Not built

- Tasks for counts. They need a root that is fixed first, records that outlast their commit, and source numbers that no listing determines.
- Deltas of the object lists. The coordinator still lists, routes and encodes each object.
- Tasks for searches without a filter, by level, or forward.
