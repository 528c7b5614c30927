# Probes by service, and bitmaps of blocks

## A count of millions of streams

**Problem.** The final counts at [an eighth of production](../measurements/eighth-of-production.md) timed out. A backlog that overlaps checked objects sent the key of each
stream for its probes. A key takes ten times the memory of a fingerprint, so the count was divided into many cells, and each division discarded a scan.

A fingerprint covers its key, so keys only narrow the blocks that a probe reads. Without any, one late line would open every block of its time. Keys now get an eighth of a
cell, and further streams send only their service.

`BenchmarkCountOfTwoMillionStreams` fell from 3.2 s and 903 tasks to 1.8 s and 122 (one pair, three iterations each). It does not reproduce the timeout itself.

## Bitmaps

A worker keeps, for each block, the rows that pass a line filter, and which of 512 time slots have rows. Counts use the matches of any earlier search. Log searches only add
them, because their tasks have no flag for `Cache-Control: no-cache`.

The runs are simultaneous pairs on four CPUs of a busy machine: `test-scale --tenants 1 --nodes 3 --streams 480000 --rate 320 --burst 10 --preload 15m --duration 185s`,
a twentieth of the 1/100 burst. CPU seconds are from profiles of the last minute. Every answer was right.

| | Before | After |
| --- | --- | --- |
| Filtered counts of published objects, without and with bitmaps; one pair | 1.12 | 0.61 |
| All tasks of that pair, with two reads of the past a second | 14.6 | 14.1 |
| Tests of timestamps in that pair | 0.22 | 0.21 |
| The incident mix, on 0d9a875 and with all changes since | 13.8, 16.7, 17.0 | 9.2, 11.2, 10.7 |

**The target of 0.25 times is missed**, at 0.63 to 0.67. The time slots gained nothing here. They stay because those tests took a tenth of the tasks' time on nine machines,
where their gain is not measured.

**Wrong guess:** that repeated filters were the largest cost. Common, rare and trace searches spend as much on decoding their few result rows (2.8 of 7.7 s) as on
filtering (2.6 s), because a block decodes whole list and dictionary columns for one row.
