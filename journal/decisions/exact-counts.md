# Exact counts without a merge

**Problem.** The [timeline cache](level-histogram.md) made a repeated histogram cheap, but each publication and each late
line voided it, and the first query cost 3 to 4.5 CPU-s and 4,400 bucket reads. Every other metric query moved all bytes to a
merge. In a long burst on 30 one-core machines, 77% of the incident searches failed.

Figures are single runs on a shared 32-core machine with a load average of 60 to 90. Times vary by up to 2 times.

## Choice

Checked objects share no entry, so each is aggregated where it is cached. The other sources are aggregated in place too, and
send fingerprints. Entries with equal fingerprints are compared, and their surplus copies are subtracted.
`internal/query/metrics` describes the three round trips.

| Option | Why not, by estimate; none of these was built |
| --- | --- |
| Heads only, no summary | A cold histogram of 17M entries reads 60 MB in 1,200 requests. |
| Timestamps in every summary | 3 bytes a line are 7% of the final size of `bulk`. Only rounds store them; the directory alone takes under 0.1 bytes for a busy service. |
| Merge the unpublished sources on one worker | It moves 15 s of lines, over 100 MB, for each filtered count. |
| The nodes with unpublished data probe the bucket themselves | Each resent push costs a block of 800 KB on each such node. |

## Resends were the cost, and the first benchmark hid it

`BenchmarkRecentHistogram` has 17.7M entries in 623 parts and 15 s of unpublished data, with 2% of resent pushes.

| | CPU-s | Bucket reads | Tasks | Messages |
| --- | --- | --- | --- | --- |
| Warm | 0.10 to 0.15 | 0 | 31 | 1.3 MB |
| All caches empty, bucket in memory | 0.46 to 0.77, half of it creating cache files | 735 | 31 | 1.3 MB |

That looked finished, but its lines have 16 bytes. The table below is a local cluster of four nodes with one service at 19,000
`varied` lines a second, whose pushes are resent up to 2 minutes later. The range holds about 2.8M entries. CPU time is from
profiles. Each row also has the other changes of those minutes.

| Change | Histogram: CPU-s, messages | With a 1% filter |
| --- | --- | --- |
| The coordinator compares the lines of candidates | 4.0, 37 MB | 1.1, 0.67 MB |
| Digests, and digest tables | 0.68, 2.5 MB | 0.72, 0.11 MB |
| Match cache (same filter repeated); digests as columns | 0.55, 2.0 MB | 0.31, 0.11 MB |
| Rounds probe on the builders instead of giving up after 256 bucket reads | 0.11, 0.5 MB | 0.26 s in CPU slots, 0.07 MB |

- **Digests.** Everywhere else, only equal bytes make a duplicate. A metric query trusts SHA-256 instead: thousands of copies
  are unpublished at any time, on other nodes than their originals. The lines also exceeded a cell's memory, so cells were
  divided and repeated. A collision could only change one answer; storage still compares bytes before it drops anything.
- **Digest tables.** Sending digests alone would have saved a tenth of the CPU time. Three quarters went into rebuilding about
  40 lines from each of some 200 shredded blocks. So a node whose probes have lately found copies keeps the digest of each line
  that it encodes, in 36 bytes of its disk cache. Without resends that costs nothing. Storing digests in the object would add
  20% to 75% to a round's output.
- **Match cache.** A filtered count scanned 11 GB of lines for each CPU-second, which predicts 2.3 CPU-s for 15 minutes. Workers
  keep the timestamps and levels of the matches of each part of a round. That helps only a repeated query, so a benchmark that
  repeats a filtered count before compaction does not measure a scan.

## Wrong guesses

- **Equal timestamps need a merge.** First and last depend on their order, and sent every tie to a merge, which with a millisecond
  clock is much of a busy stream. Their samples now carry the entry order, as do [those of `rate_counter`](../bugs/queries/counter-reset-among-equal-timestamps.md).
- **A publication must restart the count.** The checked objects of the first root can stay the base, if newer ones are treated as
  unchecked.

## Limits

- Fingerprints pass through the coordinator. For 5.9M entries, `BenchmarkUncheckedHistogram` takes 1.9 to 3.0 CPU-s and
  `BenchmarkBacklogHistogram` 2.9 to 3.6, of which a fifth is on the coordinator. The merge-free count that this design replaces
  took about 60 ns an entry from level-0 objects without resends. Dividing by time before the first attempt halved the backlog's
  cost, from 6.2 s. Overlapping runs still pay for each attempt that turns out too large.
- First and last always take that path, since no subtraction restores them.
- About 7% of the counts of a busy tenant plan again, because a record's WAL segment is deleted between two round trips.
