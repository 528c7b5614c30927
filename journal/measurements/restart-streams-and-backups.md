# A restart with 20 GB of WAL, 3 million streams, and killed backups

All runs used local processes on a shared 32-core machine.

## Time to ready (F2): missed

**Target.** The time with 20 GB of WAL is within 2x of that with 2 GB.

**Method.** That of [the earlier run](../decisions/outages-and-ring-changes.md#a-backlog-of-20-gb), on commit 1ae1abb4, with all processes on four
cores. Each WAL was written once, and its node was killed and started three times with the WAL dropped from the page cache.

| WAL | Ready after | WAL opened after | Peak RSS until drained, of 2,048 MiB |
| --- | --- | --- | --- |
| 1.68 GB | 1.56, 1.17, 1.62 s | 0.4 to 0.5 s | 1,158 MiB |
| 20.16 GB | 4.01, 3.87, 3.75 s | 1.2 to 1.7 s | 1,642 MiB |

The medians differ by 2.5x, for 12 times the data. Three tenants' counts were equal before the kill and after the drain. The larger drain
took 768 s, which says little: the store's file system was full for a part of it.

A start is still linear in the records. In the profile of `BenchmarkStart`, `Replica.Restore` has 3.6 CPU-seconds, garbage collection 3.3,
and decoding the indexes 1.6. `Restore` also reads the clock for each record, which the benchmark makes cheaper than it is on a node.

## 3 million streams (F3)

One run of `ringlog-bench --workload mixed --streams 3500000 --zipf-fraction 0 --lines 8000000 --memory-limit 1GiB` on commit a69511e3. By
calculation, 3.1 million streams get a line. The nodes peaked at 566 to 747 MiB, no push was refused, and every tenant's count was exact. The bucket
ended with 55.5 bytes for each line, 0.152 of the raw size, and level 0 got 0.61 copies of each.

## The main job

One run of a69511e3 as in [the earlier one](main-job-after-the-cursors.md), but at 10,000 lines/s. It met every target, all 2,632,560 lines
were compared, and three nodes returned each of the 16,000 Loghub lines once.

## Killed backups of 3,000 tenants

Four nodes of a69511e3 took pushes throughout, with packs on and a deletion delay of 5 s. Each `backup`, `prune` and `restore` was killed
after a random, growing time, and repeated until it finished.

- **`ringlog objstore`.** After 34 kills, the restored cluster had every line that was acknowledged before the backup, and none twice: 151,880 lines.
- **SeaweedFS 4.18.** Three backups finished. After 12 killed runs of `prune --keep 2`, the next one refused: an object of backup 2 was not in
  the listing. The data was not kept, so it is unknown whether the object was lost or only unlisted. A guess that SeaweedFS omits keys from a listing beside
  deletions was not confirmed: 41 listings during and after 6,750 deletions were complete.
  The store's log shows no DELETE of that object. A second run passed, with 54 kills.
