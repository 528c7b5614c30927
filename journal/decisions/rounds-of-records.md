# Rounds read records from the replicas

**Problem.** A large tenant's line was encoded for its record, for level 0 and for its final object, and crossed the bucket's network three times.
Flushes took 16% of the CPU time of `varied-mixed`.

## Designs

- **(a)** Replicas offer record IDs to the round. A part is whole records that are neighbors in time, read from the nearest replica. Chosen.
- **(b)** The distributor routes quiet services by hash and spreads hot ones, and a replica builds its partition's final objects from its own WAL.
  The prototype shares the commit of (a): `experiments/rounds/route-by-service.patch`, on f8abc98.

Three alternating runs on four shared cores, with the data in memory and every answer checked. CPU seconds are of all processes.

| | Level 0 | (a) | (b) |
| --- | --- | --- | --- |
| `varied-bulk`: CPU | 38.9, 39.9, 40.4 | 30.9, 29.5, 30.1 | 32.1, 32.4, 32.8 |
| Stored bytes a line | 65.7 | 65.4 | 65.6 |
| `varied-mixed --tenants 1`, 1.5M lines: CPU | 36.2, 41.9, 43.2 | 37.5 to 39.3 | 39.7 to 43.5 |
| Stored bytes a line | 74.5 | **84.1** | 78.3 |
| Burst of `test-scale`, 6 nodes, 30 s, with searches: CPU | 53.1, 51.6, 51.5 | 48.2, 48.8, 52.2 | 50.2, 49.8, 52.1 |
| Bucket MB/s, read and written, with the small tenants | 21.7, 20.5, 20.5 | 9.5, 6.8, 9.2 | 8.5, 6.5, 7.1 |
| Incident searches: mean of the six medians, ms | 35, 32, 43 | 35, 34, 46 | 38, 43, 41 |
| Slowest incident search, ms | 163, 152, 206 | 134, 112, 198 | 193, 157, 158 |

(b) stores many services better than (a), but cuts each push into several records, and is still worse than level 0 there.

## What I got wrong

- **Slices of time suit only busy streams.** I first used (a) for every large tenant. One with 230,000 streams took 13% more space, and searches of `wide`
  became 1.3 times slower (one run), since each service had under 1 MiB in a part. A round of several parts now builds one, and declines the records if a
  fifth of its entries are in quiet streams or services. The tenant then uses level 0 for 10 minutes. So **only tenants with a few hot services gain**.
- **The wait.** With rounds at 128 MiB and offers after 1 s, searches of records took 15% of the CPU time, and the burst gained nothing (80.2 against 81.0 s).
  Rounds now start at a part and a half, and offers after 0.5 s.
- **Cutting at exact timestamps** would keep parts disjoint, but a push of 1 s then belongs to several parts. They compare hashes instead.
- Each large tenant needs its own series of record IDs, or every ID set gets a range for each record.

## They slowed the main job

The comparison above used 6 nodes for 30 s. The incident mix on 12 nodes with a killed node, in three alternating runs on an idle machine with 32 cores:

```sh
ringlog-bench --workload test-scale --nodes 12 --rate 40000 --burst 10 --duration 90s --fault kill:3@45s+25s --exclude-nodes 3 \
  --objstore-latency 20ms --skip-compaction --verify-each-stage=false --verify-lines 200000 --serve-arg=--deletion-delay=20s
```

| | 0d9a875 | 935cc03 |
| --- | --- | --- |
| p99 of the histogram, ms | 178 to 281 | **478 to 598** |
| p99 of the common text | 153 to 277 | 160 to 368 |
| p99 of the other incident searches | 111 to 221 | 193 to 344 |
| p99 of pushes | 22 to 35 | 37 to 49 |
| CPU seconds | 715 to 781 | 713 to 788 |
| Final flush, s | 0.6 to 0.9 | **7 to 40** |

Rounds of records cause much of that. In further runs, 935cc03 without offers had a histogram p99 of 300 to 317 ms instead of 383 to 447, a flush of 0.9 s,
and 5% less CPU time. [Key ranges of records](key-ranges-of-records.md) has the causes, and replaces the declining of records.

## Ports that gained nothing

| | Without | With | |
| --- | --- | --- | --- |
| Final encoding for a publication of 2 MiB; `varied-mixed`, 1.5M lines, background compaction | 49.9, 49.0, 46.9 | 55.5, 45.7, 46.9 | The stage after the load fell by 3 s, and the load rose. Tests ran beside the first pair. `experiments/rounds/finish-at-publication.patch` |
| Summaries once a second instead of five times; `small`, 15,000 lines/s, 6 nodes | 11.8, 11.7, 11.3 | 11.7, 11.3, 11.9 | It would also delay a tail's withheld records |

## What remains

In one profile of `varied-bulk`, pushes take 39% of the nodes' time and parts 44%: columns 22%, their read-back 10%, the merge 6%. That is flat, and was not tuned.
A resend makes a round read the whole object with its copy from the bucket. For tenants with many services, a flusher could keep its section on its own disk, and serve key ranges to
the parts. That would save the upload, but not the third encoding.
