# Long outages, full disks and ring changes, with real processes

## Method

Local clusters of real processes on one 32-core virtual machine, at `nice -n -10`. Other jobs kept its load average
between 30 and 95, so the times are upper bounds, and each is from one run. `ringlog-bench --urls` supplied the load and
checked the answers. The object store's directory was in RAM (tmpfs), and so were the nodes' directories, except that of
the killed node in the backlog runs. Peak memory is `VmHWM`.

## A backlog of 20 GB

Three nodes with `--memory-limit 2GiB`; the object store was killed first. `--workload long --lines 70500000
--skip-compaction` went through nodes 1 and 2. After the benchmark's verification, node 0 was killed, its files were
dropped from the page cache, and the store was restarted.

| Run | WAL on each node | Records | Ready after | Drained after | Peak RSS |
| --- | --- | --- | --- | --- | --- |
| Node 0 restarts | 1.9 GB | 101,000 | 1.1 s | 20 s | 570 MiB |
| Node 0 restarts | 20.7 GB (106 GB raw) | 1,423,000 | 3.4 s | 233 s | 1,642 MiB |
| Node 0 never returns | 20.1 GB (103 GB raw) | 1,338,000 | | 324 s | 1,731 MiB |

No push failed. Every tenant's counts and 200,000 sampled lines were right during the outage and after the drain, and
the largest tenant's count stayed exact during the drain. That count, of 11 million lines, took 5 to 34 s, and ran
almost continuously, which slowed the drain.

The time to ready is not constant: it grows by about 1.7 microseconds for each record, since a start reads the segment
indexes and rebuilds the record index. The drain runs one flush at a time on each node.

`BenchmarkStart` in `internal/ingester` repeats that part of a start on synthetic indexes, with a cold page cache. Its
profile showed the growth of a slice of headers, a map lookup and a map growth for each record, and index reads, all on
one goroutine. Each header is now allocated once, the map is sized in advance, 64 indexes are read at a time, and the
three replicas start in parallel. Means of three starts, at a load average of 40:

| Records | Before | After | Allocated, before and after |
| --- | --- | --- | --- |
| 140,000 (2 GB) | 0.40 s | 0.18 s | 137 MB, 57 MB |
| 1,400,000 (20 GB) | 3.25 s | 1.42 s | 1,404 MB, 592 MB |

The time is still linear. Making it constant needs an index that stays on disk.

### What failed first

**The record index was too small.** It had half of the ingester's sixteenth of the limit: 230,000 records at 2 GiB, or
3.4 GB of this WAL. It now has a fifth of the limit. That overcommits the shares, but the index is large only while the
compactor has nothing to read. A heap profile showed 233 bytes for each record, so the charge of 256 stays. At 256 MiB,
pushes of 7 lines got 503 at 183,600 records (0.21 GB), with a peak RSS of 171 MiB. Going further needs an index on
disk, or records that combine several pushes.

**Listings were outside the memory budget.** A query lists every unflushed record in its range. With 160,000 records
and `--memory-limit 256MiB`, 30 concurrent counts took the coordinator to 2,232 MiB and its peers to 660 MiB. A replica
now returns only the count if it exceeds the reader's limit, and the reader waits for memory before it asks again. With
136,000 records, the same 30 counts then peaked at 244 MiB. They run one at a time, at about 2 s each, so the last ones
reach the query timeout. A listing is still one message for each replica, which limits a query to about 2 million
unflushed records in one partition.

## A full disk

Three nodes, each on a tmpfs of 400 MiB, which another program filled to the last byte while the store was down. Pushes
got 503 with `Retry-After`, after the 7.5 s for which a distributor retries. The nodes flushed with no byte free, from
their reserve files, and accepted a push 0.1 s after the filler was deleted. Two defects showed:

- **A node could not start on the full disk**, because it writes the index of its last segment. It now deletes its
  reserve file at each start.
- **An empty WAL kept its own disk full.** Up to 16 released segments are kept for reuse, and did not count as free
  space. Once they had grown to all the space above the margin of 256 MiB, every push was refused, indefinitely. The
  first guess was a collapse under the clients' retries; a goroutine dump showed pushes waiting to retry a refusal, and
  `ls` showed 14 unused segments. With those counted as free, the same run (30,000 lines/s) was back at a push p99 of
  8 ms within 10 s of the recovery.

A corrupt WAL record on the only listed holder failed a query with 500, although a peer had it. The query now replans
while the replica repairs it.

### Uneven disks

Two nodes with `--disk-limit 12MiB` and one with 200 MiB, 10,000 lines/s for 45 s, and the store down for 28 s. Each row
adds a change to the row above.

| Version | Level-0 copies per entry | Last push acknowledged after |
| --- | --- | --- |
| Every attempt goes to all three replicas, for 7.5 s | 4.66 | 45 s |
| 503 once each partition has refused; the third replica gets a record only after another has stored it | 1.002 | 99 s |
| A replica that is three quarters full requests a flush every 3 s | 1.002 | 45 s |

The replica with space had stored every attempt. Those copies had hidden a second defect, by making it flush early:
without them, it was first-ranked in one partition and waited for the flush interval while its peers stayed full.

## Three million streams

Six nodes, 300 tenants, `--zipf-fraction 0 --lines 3600000`, then `ringlog admin verify` before and after compaction.
Drawing from 10,000,000 streams gives about 3,000,000 distinct ones. The faults were a kill for 8 s, a pause of 12 s, a
pause of the store for 8 s and a lost disk, with `--flush-interval 10s`.

| Streams | Lines/s | Level-0 objects | Copies per entry | Objects after compaction | Copies |
| --- | --- | --- | --- | --- | --- |
| 3,000 | 60,000 | 37 (331 MiB) | 1.003 | 303 (173 MiB) | 1.000 |
| 3,000,000 | 60,000 | 37 (409 MiB) | 1.000 | 303 (215 MiB) | 1.000 |
| 3,000,000 | 120,000 | 37 (419 MiB) | 1.023 | 303 (216 MiB) | 1.000 |
| 3,000,000, with faults | 60,000 | 48 (413 MiB) | 1.000 | 303 (215 MiB) | 1.000 |

Two full-disk runs, in which clients resent pushes for 30 s, flushed 1.05 and 1.36 copies of each entry. [Uneven
disks](#uneven-disks) has the cause.

Memory did not return at first: 80 s after the flush, RSS was still 225 to 372 MiB, against 28 MiB at the start. An idle
Go process collects only every two minutes, and keeps its headroom. A node now collects and releases memory once it has
allocated almost nothing for 10 s. RSS is 61 to 132 MiB 20 s after the flush, and 72 to 153 MiB after 5 minutes, when
the observation ended.

A longer observation, of three nodes after 1,800,000 lines, showed what held it: 65 MiB of cached reads of the
benchmark's verification. They expired after 5 minutes without use, but counted as live until the runtime's next
collection, up to 2 minutes later. An idle node now collects as soon as its caches have shrunk. RSS fell from 129 to
135 MiB to 50 MiB within 5.5 minutes of the last query, against 30 MiB at the start. Of that, 25 MiB is the program's own
pages and 13 MiB is heap spans; the rest is the runtime's metadata and stacks.

## Ring changes under load

40,000 lines/s and 31 searches a second through two of six nodes, with `--dead-node-timeout 10s`. Two runs:

| Step | Time until the ring was stable |
| --- | --- |
| Six nodes join | 2.9 s, 2.8 s |
| `remove-node --wait` for those six | 5.4 s, 14.0 s |
| SIGTERM and restart of each of the four other nodes, until `/ready` | 0.2 to 0.8 s |
| One node is killed, and replaced | 13.2 s, 13.8 s |

None of the 60,001 pushes and 5,536 searches failed or needed a retry, and no answer was wrong.
