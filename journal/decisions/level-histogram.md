# The level histogram during a burst

[Exact counts without a merge](exact-counts.md) has replaced this design.

**Problem.** `sum by (detected_level) (count_over_time(...))` over 15 minutes must answer within 300 ms while one service
writes 70,000 lines a second: 63 million entries in about 700 overlapping sections and thousands of records. The count
must be exact although an entry may be in several sources. It merged all heads on every query, at 37 to 90 ns an entry,
and on 30 one-core machines it timed out two minutes into the burst.

Figures are from a shared 32-core virtual machine with a load average of 20 to 100. Times vary by up to 2 times.

## Options

| Option | Why not, by estimate; none of these was built |
| --- | --- |
| A faster scan alone | At 10 ns an entry a query still takes 0.6 s of CPU and reads 600 MB of heads. |
| Level counts for each block in the index | They say nothing about duplicates, and 370,000 blocks are too many to plan for each query. |
| A cache of partial aggregates | It serves only clients that align their steps. With `start=now-15m`, every pane boundary moves. |
| A cache for each source | Duplicates are a property of a set of sources. |
| A fingerprint of each line in the head | One byte rules out chance collisions, but cannot prove a duplicate. Eight can, and add 15% to the final form. |

## Choice

1. **Count without merging.** Heads are read as columns, and every copy is counted. A hash of stream, timestamp and line
   length goes through two bitmap filters. Only blocks with a repeated hash are merged with their bodies, and the
   copies that this merge drops are subtracted.
2. **Cache timelines by time slice.** Slices are aligned powers of two, halved until they hold about 400,000 entries, so
   all queries find the same ones. A timeline holds the timestamps of each series, bucketed by their high bytes, in
   about 3 bytes each. Only buckets in which a pane ends are read, so it serves any steps. Its key is a hash of the
   slice's sources, which are immutable: there is no invalidation to get wrong.
3. **Plan from densities.** The coordinator caches a time range, an entry count and a mean block duration for each
   section and selector. It asks for block lists only for the slices that miss.

`go test ./internal/querier -run '^$' -bench BurstHistogram -cpu 1` has the full window on ten nodes in one process, and
random step offsets:

| Query | CPU of all nodes | Entries scanned | Bucket reads |
| --- | --- | --- | --- |
| First (1 alone, and building the timelines) | 3.2 to 4.5 s | 62.7 million | 4,400 requests, 620 MB |
| Repeated (1, 2 and 3) | 4.5 to 6.0 ms | 20,000 to 56,000, at the ends of the range | Usually none |

On ten local one-core nodes with a live burst (`--workload test-scale --nodes 10 --objstore-latency 20ms --burst 10`), a
histogram took about 50 ms of CPU over all nodes, since each flush changes the sources of the last 12 s. Its median
latency did not grow from the 10th to the 130th second (177 and 163 ms, at a load average near 90).

The same scenario for 45 s with six incident searches a second, on an idle 32-core machine, in three alternating pairs of
runs. Each has 75 samples from the last 25 s, so the last figure is a maximum. The second version also has the write path
and scheduling changes of the same half hour.

| Median / p90 / maximum, ms | Before | After |
| --- | --- | --- |
| Histogram | 131-184 / 449-569 / 701-1,120 | 108-121 / 184-224 / 292-322 |
| Newest 1,000 matching lines | 195-290 / 558-667 / 852-1,171 | 188-216 / 284-296 / 336-530 |

The histogram is thus at the target, and the line search above it. A live burst of the full 15 minutes was not run here.

## Failures and wrong guesses

- **Duplicates are not always rare.** A stalled machine made clients resend 11% of their pushes. The suspect bodies then
  exceeded a task's memory, the fallback did not cache its result, and waiting queries all repeated the same work: the
  median was 41 s. Now suspects are merged in parts, a slice is built once however many queries wait, and a slice whose
  records were flushed meanwhile is planned as a slice again. That overload was not reproduced after the fix.
- **Key bounds do not show that objects are disjoint.** They are shortened, and a large stream spans objects. So compacted
  data was taken for overlapping, and a repeated count over `bulk` came from the cache in 5 ms, which would have been a
  false benchmark result. The test is now the sorted run of the manifest, and `TestCompactedCountsUseIndexAndNoTimeline`
  guards it.
- **Pooled buffers and a second bitmap filter** were expected to save a third of the first query. Three simultaneous
  pairs of runs gave 4.2, 4.1 and 3.5 s before, and 4.5, 3.6 and 3.2 s after, which is within the noise.

## Limits

[Incident searches](incident-search.md) has the later changes: which worker keeps a slice, and a cache of record heads.

- Publishing or compaction changes the sources of every slice that it covers, so the next query costs as much as a first
  one for that part of the range. A partition publishes each GiB, which is about every ten minutes in such a burst.
- A full window needs about 200 MB of timelines. A default node keeps 36 MB, so it takes six workers or more.
- Counts with a line filter or a parser, and other range functions, still merge every entry with its body.
