# Partition tasks

Every log search uses them from cluster version 3 on. Counts, labels, tails, queries with an `interval` and the lookups of ties keep the listing.

## Problem

At the production baseline of 7bdf6f3e, listings took twice the CPU time of all scans. Since afbbd42f, a tenant's owner coordinates its queries, so the cost of each
source no longer spreads over the cluster. A first version, for filtered backward searches, was in [the production run of 94c957e7](../measurements/full-size-with-slices.md).
Its text searches took 4 to 10 s at the median, on half-idle nodes. The owner's metrics show why:

- **Those seconds were retries.** A search ran for about 1.5 s, so 6 a second filled the 8 permits, and the gate refused 31 to 40 attempts a second.
- A search waited for the slowest of 126 nodes in each of several round trips. A hedge came after up to 2 s plus three times the usual duration, within a budget that a slow node
  uses up in a second. A task on a fast replica also sent its records to the first holder, slow or not.
- Three paths listed all records on the owner: probes, which have no filter; each window of objects after the first; and each failed task. In the burst, merging those lists
  took 12 of the owner's 101 CPU seconds, outside any slot, and making them took 9% of the cluster's CPU time.
- The run did not record why tasks failed. By the code, a task failed on a newer ring, without memory for its list, and after three listings that had each lost a record to a commit.
  Each of those listings started the scan again, so a scan that outlasts a commit interval could not finish.

## Design

A replica lists its partition on itself and one peer, scans the records as their coordinator, and returns the listing without its records. The owner applies the checks of an
ordinary listing to those, and only then reads the manifest. The result is a set, so no root has to be fixed first.

| Question | Options | Choice |
| --- | --- | --- |
| A task fills its quota | Start again with a larger one; continue | Continue. Two quorums may show one record as a record and as a level-0 object, so the query scans the objects of *all* its listings |
| A record is committed during a task | Start again; replan; keep records | Replan, and keep the progress of the other records. The replan drops no new record, so its listing alone is covered |
| A task fails on all replicas | List everything; fail; run it on the owner | On the owner. That costs the listing of one partition, and keeps the errors and partial answers of a listing |
| A newer ring | List everything; repeat the tasks | Repeat them |
| Objects after the records | Phases from 1 MiB an entry; a prediction | The matches among the records predict the weight, so a rare text takes one phase and one window |
| Small shards | A listing below 8 partitions; tasks for all | For all: every cluster test now runs them. One pair of stalls on 3 nodes had 274 instead of 1,622 refusals, but such runs scatter as much. They add one round trip |
| A listing for one new line | Walk the backlog; an index | Time bounds for each 64 records |
| Sharing a listing among queries | On the owner; on the replica; none | None. A shared one must start after all its queries, which adds up to a round trip just where a peer is slow. A probe costs the same with any backlog, and the gate bounds their number |

## What failed

- The first version took the listing inside the snapshot. Moving it before the snapshot broke the check for a pack that replaces an object meanwhile, which would have hidden
  that object's lines. Reading the code found it, and no test did (239dd320).
- Hedging the last sixth of the tasks without a budget is wrong for 3 partitions: one of them often has all records, so its task ran on up to three nodes (52c5c92c).
- The cap on scans of a backlog began after 60 ms at first. In the burst, 7 of 47 slots of searches were then in that class, although the backlog was stable at 4.5 s. It now begins after 150 ms.

## Measurements

[The short production burst](../measurements/full-size-short-burst.md) had e54a8ffe. The changes were not measured apart.

| At 126 partitions | 94c957e7 | With e54a8ffe |
| --- | --- | --- |
| Text searches at the baseline, p50; failed | 4 to 10 s; 20 to 32% | 0.29 to 0.42 s; none |
| Failed probes in the first minute of the burst | 39% | None |
| Failed tasks in the burst | Nearly all searches had one | None of 5,800 attempts a second, before the kill. 3% were hedges that lost |
| Slots of searches in the burst | 276 | 47, while the gate refused a third of the incident searches |

Sequential round trips after the forwarding, as means of the logged queries of that burst:

| Kind | Partition tasks: 126 calls, and 126 of a peer | Scatters to objects: about 190 calls |
| --- | --- | --- |
| Probe | 1.0 | 0.1 |
| Text | 1.0 to 1.1 | 0.9 to 1.2 |
| 1,000 lines of 10 s without a filter | 2.3 to 2.6; later ones call a few partitions | 2.0: a survey, and the entries |
| Count | 1.3 to 1.5 listings of 252 calls | 2.5 to 2.9, of which two run together |

Each round trip took 0.4 to 1 s in that burst, so the searches still failed at the gate. [Several owners](query-owners.md) has the causes.

## Not built

- **One round trip for records and objects.** It needs a root that is fixed first, and replicas that list the records which they have released after that root.
  The ingester can already read those for 5 s, but the replica does not know their versions.
- **A read of one replica.** A task's listing took 31 ms on average and its scan 8 ms, and some nodes' listings took 60 to 140 ms. Those probably belong to partitions with two slow replicas, of which
  25 slow nodes make about 12. No hedge avoids them. A slow replica would have to require the fast one in each write quorum, as replicas in sync do.
- Tasks for counts and tails.
