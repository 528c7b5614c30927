# Statistics and volumes counted every stored copy

**Found by** the developers (models), who documented it as an estimate, and by independent testers (models), on query values and on late resends.

**How it showed.** After a resend or a replica's pause, `/index/stats`, `/index/volume` and `/index/volume_range` counted entries twice. After three
imports of 40,000 lines, the statistics stayed at 120,000 while `count_over_time` gave 40,000.

**Cause.** The three endpoints added up the indexes and heads of all sources. Only metric queries compared the sources for copies.

**Fix.** They use the [comparison of metric queries](../../decisions/exact-counts.md), which now accepts a sum that another package defines. The objects that share
no entry, which hold nearly all compacted data, are still answered from indexes and heads. The other sources also list their
fingerprints, and the bytes and entries of their surplus copies are subtracted.

**Tests.** `TestStatisticsCountAResentEntryOnce` gave 2 for 1 without the fix. `TestStatisticsAndVolumesCountEachEntryOnce` compares both answers with the distinct entries
of random histories, while flushes and publications move the sources.

**Cost.** Over unchecked data, such as the last seconds or a backlog, these requests cost about as much as `count_over_time`: they read the
identities of the entries, and the lines of possible copies, in up to three round trips. `chunks` counts a block again for each cell of a divided
backlog that has entries in it. The request of RPC methods 460 and 461 has a new field.

Single runs with 150,000 streams and 1.8 million lines, on three nodes of 256 MiB that shared four cores:

| Request | Flushed, before | Flushed, after | Compacted, before | Compacted, after |
| --- | --- | --- | --- | --- |
| `index/stats` | 0.13 s | 1.07 s | 0.07 s | 0.10 s |
| `index/volume` by `service_name` | 0.01 s | 1.01 s | under 0.01 s | 0.03 s |
| `index/volume` by `pod` | 1.41 s | 2.11 s | 0.64 s | 0.66 s |

With 2.8 million uncompacted lines, six concurrent clients got their statistics after 6 to 19 s instead of 0.4 s. Memory peaked at 205 MiB.

An independent tester (a model), on this fix, sent 12 concurrent `/index/volume` requests over 15 million unpublished lines in 5,000 streams, without copies.
They took 20 to 49 s, against 0.5 to 3.9 s in `7bdbd10`, on three nodes that shared four cores. None failed, but the query timeout is 60 s.
