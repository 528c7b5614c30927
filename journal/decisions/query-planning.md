# Query planning

Sources overlap and may hold copies of each other's entries. A query must return each entry once, stop early when it
has a limit, and survive flushes, compactions and node failures while it runs.

All figures come from a 32-core machine that other jobs kept at a load average of 20 to 125. Each is from one run.

## Log queries: a union instead of cells

The first plan was to cut every query into disjoint cells (key range × time range) and run the newest first. On paper
that fails where small streams share blocks: every block spans its object's whole time range, so the newest time slice
touches all of them, and each later slice reads them again. It was not built.

A top-N set is idempotent, so log queries need no cells. Blocks are scanned one at a time, in the order of their bounds,
into a collector that removes duplicates by identity. Once it is full, its cutoff `(timestamp, stream key)` discards
whole blocks and objects unread. Holders scan their own records and return only entries. A retry, a hedge or a replan
just adds more input.

One case is not composable. Ties within a stream are ordered by the arrival of an entry's *earliest* copy, so going
backward a copy seen later can move an entry behind one that was already discarded. The collector keeps every tie at the
cutoff, up to 2,048. Beyond that it repeats that one timestamp with cells, counting first and then reading a window.
`skip` uses the same path.

Rounds grow by the match rate seen so far, 2 to 16 times. A round costs two bucket round trips when cold, so doubling
alone would have needed eight rounds to cover 15 minutes of a large tenant.

| Search | Result |
| --- | --- |
| `limit=1` over 1.1 GB (`bulk`), during 30 full scans, 256 MiB nodes | 14 ms, 0.95 MB processed, 4 requests |
| Newest 1,000 lines of one service; 30 days, 1M streams of one line each, 50 ms latency, cold (`BenchmarkColdSearchOverThirtyDays`) | 279 ms, 85 requests, 2.0 MB |
| Newest 1,000 of all 36,000 streams of `mixed`, compacted | 339 ms of CPU, more than a full substring count (286 ms) |

The last row is the cost of the key-ordered layout: the newest lines are spread over most blocks, and each of those
bodies must be decompressed. Reading heads first would not avoid that.

## Metric queries: cells

Counts are not idempotent, so they use cells, cut at weighted medians in time or key, whichever makes less data overlap
both sides. A cut that would scan over a third more is refused.

The test was one tenant with 6,400 lines/s of 1.5 KB over 500,000 streams, bursting tenfold on three streams, on ten
nodes with 20 ms of bucket latency and four incident searches a second. The first version's level histogram had a p99 of
95 ms before the burst, 244 ms in its first 30 s, and **20 s** in the next 30 s. There were three causes:

1. **A cliff on duplicates.** A count reads heads, but must compare lines when two heads agree. The first version read
   up to four bodies one at a time and then rescanned the cell with all bodies. The guess was that duplicates are rare.
   They were (1.001 copies per entry), but one resent record is enough, and a cell of heads stands for 600 MB of lines:
   the queriers read 2.6 GB in 10 s. Now the first such tie triggers a hash pass over the cell's heads, and only the
   blocks with a collision are fetched, in one round trip. That pass took a quarter of the histogram's CPU afterwards.
2. **Work per block.** A hot stream's block holds 170 entries. Planning alone took 2.3 s per 10 s, and RPC
   encoding 3.3 s. The coordinator now plans with *spans* of adjacent blocks, which it passes on packed, and a
   span's heads are one cache entry.
3. **Affinity by cell index.** As the range moved, every cell moved to another worker. Cells are now assigned by time.

The three were changed together, so their separate gains are not known. Over a 120 s burst the histogram then had a p99
of 233 ms and the line search 243 ms, and bucket requests fell from 40,000 to 2,000 per 10 s. The machine was also less
loaded (load average 85 against 125).

A histogram still costs CPU for each entry in its range (about 90 ns in that run; 37 ns on compacted `bulk` data),
so its CPU grows through a burst. Caching partial
aggregates would remove that only for clients that align their steps. [level-histogram.md](level-histogram.md) describes
what replaced this merge.

## Replanning

A missing record or object makes the coordinator take a new snapshot. That snapshot keeps only the records that the
previous one had, since later ones were not acknowledged before the query began. Otherwise a slow query could lose a new
record to a flush in every attempt.
