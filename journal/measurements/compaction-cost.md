# Where to spend compression

## Problem

An entry is written at the flush, at publishing, in about one tiered merge, and in the final merge. The headline number
counts the CPU time of all of them, and the second number is the size after the last one.

`go test ./internal/compactor -run '^$' -bench Pipeline -benchtime 1x` measures process CPU time per line, with garbage
collection, on the in-memory bucket and a third of each workload. All figures are single runs on an AMD EPYC that other
work shared. Times vary by about 30%, and sizes repeat.

## First version: zstd from publishing on

Two publishes, then a forced compaction. Times are flush + publish + compaction, in microseconds per line.

| Level 0 | Tenant objects | `mixed` | Final bytes | `bulk` | Final bytes |
| --- | --- | --- | --- | --- | --- |
| MinLZ | zstd fastest, 256 KiB | 3.3 + 4.8 + 4.3 | 91.9 | 2.0 + 2.4 + 0.2 | 85.1 |
| zstd fastest | zstd fastest, 256 KiB | 4.3 + 4.9 + 4.6 | 91.9 | 4.2 + 2.6 + 0.5 | 85.1 |
| MinLZ | zstd fastest, 1 MiB | 3.1 + 4.4 + 3.6 | 90.2 | 1.9 + 2.2 + 0.5 | 83.8 |
| MinLZ | A denser zstd level, 1 MiB | 3.0 + 11.7 + 10.2 | 84.4 | 1.9 + 8.8 + 1.1 | 77.4 |

My guess was that publishing in the final encoding would let compaction copy blocks. That holds for `bulk` (0.2), but
not for `mixed`: small streams share blocks, so the blocks of two runs always overlap, and everything was compressed
twice. The denser zstd level saved 6 to 8% for about three times the CPU time of publishing.

## Changes

| Change | Gain |
| --- | --- |
| A flush counts one block of each record against its memory budget, not the whole record, and copies the blocks of its temporary sections | `bulk` flush: 2.1 to 1.4 |
| Only the last merge uses the dense encoding (the split codec, 1 MiB blocks); all others use MinLZ and copy large blocks | Publishing: 4.3 to 2.2 on `mixed`, 2.5 to 0.4 on `bulk`. Measured together with the move to MinLZ's SIMD blocks. |
| Before a forced compaction, `PublishAll` merges a tenant's sections of all partitions directly to the final form | Publishing + compaction: 5.8 to 4.1 on `mixed`, 12.1 to 9.6 on `long`; within noise on `bulk` |

## Result

| Workload | Two publishes, then compaction | `PublishAll` | Level-0 bytes | Final bytes |
| --- | --- | --- | --- | --- |
| `mixed` | 2.4 + 2.2 + 3.7 | 2.1 + 4.1 + 0.0 | 108.8 | 54.3 |
| `long` | 6.1 + 2.1 + 10.0 | 5.3 + 9.6 + 0.0 | 243.5 | 125.6 |
| `bulk` | 1.1 + 0.4 + 2.3 | 1.7 + 3.0 + 0.0 | 92.4 | 47.5 |

The cost of the choice
is that the current day is stored at about twice its final size, which is 3% more storage at 30 days of retention.

With 48 publishes in a day, tiers of 8 rewrite each entry 2.0 times (`TestBackgroundCompactionRewritesADayAboutTwice`):
once with MinLZ and once densely.

## Memory

A merge reserves an estimate from the budget: a decoded block and two read-ahead windows for each input, the encoder,
and one output object. The estimate also sets the fan-in. At the smallest budget, 64 MiB, `BenchmarkLiveHeap` sampled a
live heap of at most 37 MiB in publishing and 25 MiB in compaction. The first division of the budget gave 41 and 29 MiB,
because it left nothing for the codecs' pooled buffers.

## Not done

A level-0 section that spans many days is merged once for each day, so a backfill of 30 days in shared blocks is decoded
30 times. One writer for each day would avoid that, at the cost of 30 output buffers.
