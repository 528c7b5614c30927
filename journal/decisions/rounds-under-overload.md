# Rounds under overload

**Problem.** At [an eighth of the production load](../measurements/eighth-of-production.md), rounds that lacked CPU time or bandwidth caused more work.
A later run on healthy machines read 1,242 MB/s from the bucket to publish 149 MB/s, and 15 offers failed each second.

| Cause | Change |
| --- | --- |
| An offer timed out after 40 s, and was flushed. If its call ran the round, that was canceled too, and the next call had even less time | The timeout is 5 minutes. A round is canceled only with its last offer |
| That flush released records which the round still had to read. One missing record discarded all parts | It fails only its own offer, whose other records are offered again |
| Every failure sent the tenant to level 0 for 30 s | The owner refuses records at once while others have waited 20 s for a round, which costs 5 s. An offer to an unreachable owner goes to the next |
| A round took up to 256 sections, so the next records lagged and became sections | Sections fill a round only up to 8 s, at the speed of the last one. Records get their result first |
| Publications start with the newest notices, and a round took only one old offer, so a ring change could wait for the whole backlog | Fenced and requested notices go first, on the replica and on the owner |
| A part read records from its zone's replica, however slow | It avoids a slow one, and hedges after 0.5 s instead of 2 s |
| Each round with a resend verified all objects of the original's round again | An object's placement node verifies it once in 5 minutes, and otherwise checks that it exists |

The last change let a resend be dropped as a copy of a corrupt object, and [was undone](../bugs/storage/resend-dropped-after-an-earlier-verification.md).

## Measurements

Six nodes and the generator shared four cores of a busy machine. The changes were not measured one by one, and no answer was wrong.

```sh
ringlog-bench --workload test-scale --tenants 8 --streams 1500000 --rate 42000 --duration 100s --nodes 6 --node-cores 1 --memory-limit 1500MiB \
  --fault cpu=22%:1@5s+95s --fault cpu=22%:2@5s+95s --follow-ready --retry-timeout 20s --objstore-latency 20ms --skip-compaction \
  --verify-each-stage=false --verify-lines 20000 --check-targets=false --serve-arg=--deletion-delay=10s
```

| Three alternating runs | Before | 1d39782d |
| --- | --- | --- |
| Failed offers | 399, 263, 386 | 6, 5, 4 |
| Level-0 copies of a line | 0.76, 0.67, 0.62 | 0.08, 0.17, 0.27 |
| Bucket bytes a line, written | 704, 664, 606 | 292, 364, 417 |
| Bucket bytes a line, read | 2,141, 2,110, 2,266 | 257, 613, 887 |
| Bytes a line between zones | 1,281, 1,280, 1,292 | **1,325, 1,424, 1,412** |
| µs a line, nodes only, with searches | 92, 86, 83 | 69, 84, 82 |
| Failed incident searches, of about 607 | 311, 95, 57 | 1, **164, 116** |

**Searches were worse in two of the three pairs.** The probable cause is that an overloaded tenant now keeps more records, which cost more to search than
sections. A shorter `maxRecordWait` would trade bucket traffic for that, but was not tried. The earlier hedge probably explains the bytes between zones.

The machine's load matters as much. Earlier, with a retry timeout of 60 s, a70f1444 failed 151 offers but no search at a load average of 11.
A draft without the last change failed 2 offers but **226 searches** at one above 60, with 0.46 level-0 copies.

## Rejected without a measurement

- **Verifying only the blocks with a copy.** A mixed record has a copy in nearly every block, and an operator abandons whole objects.
- **A limit on the records of a round.** With a slow bucket, smaller rounds only fall further behind.
- **Offering a fenced section twice,** as for records. The second offer may outlast the root's memory of that source.

**A wrong guess** was that failed offers explain why half of the lines used level 0 on healthy machines. By the Zipf distribution of that load,
the tenants above 3 MiB/s send only 44% of the lines.

## What remains

- A resend that passes through level 0, or whose original did, still reads the blocks with its copies from the bucket.
- When the owner changes, the old one finishes its queue beside the new one, and some objects are written twice.
- Parts hold their memory while they wait for probes and records.
- The priority of fenced notices has unit tests, but was not measured in a ring change.
