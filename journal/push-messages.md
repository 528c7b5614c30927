# Messages and syncs of a large push

## Problem

On one-core machines the network took nearly as much CPU time as Ringlog, at only 10 MB/s. So packets cost more than bytes. A node gets about
27 pushes a second there, for six peers, which is too few to [batch](push-batching.md).

## Result

Nine nodes with one processor each and TLS, `test-scale --rate 8000 --burst 10` without searches. The counts are for each push, over all
servers and with all background work, from `ss` and `/proc`. Means of two runs side by side. Rounds and the scheduler changed too.

| | Packets sent | With data | KB sent | Writes | Reads | Voluntary thread switches |
| --- | --- | --- | --- | --- | --- | --- |
| `7bdbd10` | 29.3 | 20.7 | 293 | 29 | 33 | 87 |
| `5058e6e` | 15.9 | 10.2 | 233 | 16 | 26 | 44 |

| Change | Gain by itself |
| --- | --- |
| One write for all TLS records of a message. `crypto/tls` wrote each 16 KiB by itself. | A record of 63 KB takes one write instead of four |
| Summaries once a second instead of five times | 30 requests a second on a node, by calculation; 7 measured now. A peer learns of a WAL position up to 0.8 s later. |
| No forwarding to a shard that has half of the cluster. A body of 108 KB saved one copy of 63. | On 30 machines, 10 forwards a second on a node became 5.7 |
| 32 recycled WAL segments instead of 8, and one `statx` fewer | 1.6% of all CPU time, one run |
| The replica that the last quorum did not need waits up to 40 ms for another record's sync | 3.5% of all CPU time; p50 from 7.4 to 8.1 ms, and the same p99. One run. |
| Fast paths for short protobuf fields, and an integer sort of attributes | Decoding an OTLP record: 7.0 to 3.4 µs |

## The load stage against the release

A profile of `varied-mixed` had 15,700 samples against the release's 11,400. Flushing added 1,120, of which 460 fill the disk cache. Publishing,
which the release did later, added 740, `Content-MD5` 450, the denser MinLZ level of records 370, and their label columns 230.

In three later alternating runs, the load stage of `5058e6e` took 22.4 (21.7–22.7) CPU-seconds against 21.1 (19.8–25.2), and with a forced compaction
36.9 (35.3–37.2) against 36.8 (35.1–45.2). Halving it is out of reach for this design: the flush is 23%, the record 13%, decoding 12%, the WALs 10%,
and no other part is above 8%. Snappy and MinLZ are 40 to 65% of decoding and encoding.

With background compaction, those runs gave 2.4, 1.8 and 2.7 times the lines per CPU-second of VictoriaLogs without its forced merge, on `varied-mixed`,
`varied-long` and `varied-bulk`. One run of `varied-long` did not end within 80 s. A later run that hung showed a deadlock: after a commit conflict, a publication waited for the
memory class that it held. That probe now uses a later class. A single run of `otlp` on a busy machine gave 2.8 times.

With 1,000 lines/s for each node on one machine, 100 nodes had 78 to 84% of the lines per CPU-second of 10 during the load, and 103 to 107% with a forced
compaction after 25 s. More of their pushes are forwarded, and more of their tenants are large, so that rounds move work into the load.

## What failed

| Idea | Result |
| --- | --- |
| Assign each distributor one partition, greedily by the load of its nodes | In a simulation of 12 partitions on 30 nodes, the busiest node stores 18% of the records instead of 21%. A shard of all 30 gives 10%. Not built. |
| Let every record wait 2 ms for others to the same peer | No CPU time saved on `varied-mixed`, and 6 to 8% less throughput |
| WAL segments of 16 MiB | No change |
