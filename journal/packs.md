# Packs, and one final merge for small tenants

## Problem

On the `small` workload (30,000 tenants, 30,000 lines/s, 6 nodes) the first release made about 178,000 PUTs an hour, which cost
more than the storage. A commit takes three PUTs, and each tenant had two an hour. The goal of 30,000 allows each tenant 24 PUTs a
day, merges and expiry included.

## The protocol

| Question | Rejected | Built | Why |
| --- | --- | --- | --- |
| Where the lines wait | Inside the manifest's root; in manifests that tenants share | In packs, which are level-0 objects | The first still takes two PUTs a commit. The second needs its own collection and query path. Queries, deletion and verification already handle level-0 objects |
| When packs are published | All together | Eight series in turns | An eighth of the commits at once, and half the unpublished bytes |
| Which tenants share a series | By hash | Eighths of the sorted IDs | Flushes are sorted by tenant, so a hash needs eight open writers or eight reads. The boundaries drift, which by estimate commits a tenth of the tenants twice |
| How long they wait | 6 or 8 hours | 12 hours | Estimated 33,000, 30,000 and 25,000 PUTs an hour. The first estimates had left out expiry |
| What says that packs replace flushes | Only a notice | Also a descriptor in the bucket | Replicas without disks would otherwise load over a million sections for each partition |
| From how many tenants | 32 | 256 | With 32, `varied-mixed` packed 30% of its lines. That cost about 2 CPU-s, and the benchmark then ran 220 s longer |

The replaced flushes stay until their packs are published. That costs an estimated 3% of a month's storage, and makes a lost pack harmless.

In 2,400 seeds, the simulation found one fault: a rebuilt ledger forgot a published pack, and its descriptor then waited for
adoption. Whoever publishes a descriptor now publishes such packs first.

`go test ./internal/storage/compactor -run PUTsOf -age-small-workload -v` runs every hundredth tenant for 60 virtual hours, and
scales the last day. It gives **24,400 PUTs an hour**: 15,300 of roots and markers, 6,500 of tenant objects and 2,600 of level-0
objects. The sample omits the 49 largest tenants, whose time slices add an estimated 1,000. A line is written 2.5 times: 1.0 by the flush,
0.5 to a pack, 0.95 by publishing and 0.04 by compaction.

## The merges

Size tiers are gone. A merge with 2 MiB of lines is their last one, also in publishing. On `varied-mixed`, in three alternating
runs on a shared machine, the stage after the load fell from 43 to 47 CPU-s to 29 to 33, and a line takes 73.5 to 74.6 bytes instead of
72.5 to 72.8. The encoder became faster at the same time, so this is not the gain of the policy alone.

In the pipeline benchmark, a flush takes 3.7 µs a line, of which MinLZ has about half. Label comparisons and the index have under a tenth
of the storage work, so they were left alone. Two runs of each level of MinLZ:

| Level | Flush, µs a line | Level-0 bytes a line |
| --- | --- | --- |
| FastestSIMD (kept) | 3.7 to 4.0 | 137 |
| SuperFastSIMD | 3.2 to 3.3 | 151 |
| Fastest | 3.4 to 4.0 | 185 |

Reusing the output buffer and not copying the probe's batch gained nothing measurable.

The first cut by time never ended in a forced compaction: slices below 2 MiB counted as unfinished, and were merged and cut again.
Now only a merge that finishes its lines is cut, and a sealed run is finished whatever its size.

## Searches of small tenants

A tenant in packs has no manifest for its first hours, and its searches took 180 ms at the median with 20 ms of bucket latency. The wrong
guess was the number of level-0 sections. The S3 library slept up to 200 ms after every 404, and a listing visited the stores
one after another. With both fixed, and with flushes cached on disk, the median was 51 ms and p99 117 ms. The p99 of the 20 s after
removing one of six nodes was 121 ms.

## Not done

- One replica drains a partition. After 12 hours of `small` that is an estimated 6 GB, or 7 CPU-minutes.
- A merge holds its memory during its upload. With 512 MiB, final merges therefore run one at a time. Three such nodes on three cores that
  were 95% busy published 88% of 32,000 lines/s of 1.5 KB in the second minute, and all of it in the last 20 s.
