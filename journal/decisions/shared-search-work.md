# Work that searches share

## Problem

Two profiles of the incident mix on three nodes showed the same work repeated by every search.

| Load | Search CPU | Largest parts |
| --- | --- | --- |
| 12,500 lines/s, 55 s into a burst | 7 s in 15 s | Reading records from the WAL 1.5 s, decompressing them 1.6 s |
| 2,400 lines/s, 15 minutes preloaded, the mix three times a second | 16.9 s in 15 s | Opening and searching final blocks 5.5 s, rebuilding result lines 2.0 s, records 2.7 s |

The search of blocks is the only part that grows with the range. It is about 0.1 µs a line, most of it the decompression and the
parsing of directories. A hot line meets about 450 full searches in its 15 minutes, which costs more than its ingestion.

## Options

| Option | Result |
| --- | --- |
| A cache of results | Not built: rare, absent and trace texts never repeat |
| A cache of parsed directories | Not built: it saves about half of a block's search, and by estimate takes 200 KB a block |
| A filter of words for each block | Not built: a substring may begin or end inside a word |
| A filter of all grams at every fourth byte | Not built: random IDs would need over 45 bytes a line, and by calculation a 14-byte order ID would pass a quarter of the blocks |
| A stored filter | Not built: every tenant would pay its CPU time and a tenth more storage, searched or not |
| A filter of grams that are aligned to runs of letters and digits, built in memory after repeated misses | Built in 025acae, and [removed](#why-the-gram-filters-were-removed) |
| A filter of services in each record's header | Not ported: it changes the append and list messages. With cached records, a quiet service's search decodes only heads |
| Decompressed records in the cache for 15 s | Chosen |
| The aggregate of each object in the cache | Chosen, for dashboards. The incident mix has summaries and lists of matches already |

## The gram filter by itself

`test-scale` lines of 1.5 KB. Times are elapsed, on CPUs that tests were using too.

| Blocks | Bytes a line | Rebuilding and adding a line | Blocks that pass: absent word or phrase | Order ID | Trace ID |
| --- | --- | --- | --- | --- | --- |
| 9 of hot services | 25 | 11.5 µs | 0 of 1,800 | 3.2% | 0.4% |
| 40 of quiet services | 66 | 13.5 µs | 0 of 8,000 | 5.1% | 2.0% |

A large block thus needs up to about 100 searches to repay its filter, and gets it after 12. A tenant that stops searching then has wasted
the build, which the limit of 8 MiB for each task bounds. At the 1/100 burst, the filters of 15 minutes take about 1 GB over all workers.

## The aggregate cache

The prototype made a new partial, with its sampler, for each object, and made the top users 1.6 times slower. Now one partial serves all
objects of a task, its panes are moved out after each, and a task stops caching when that partial exceeds 2 MiB. An object that lies in
one pane is cached without an alignment, so it also serves steps of another phase.

**What failed.** An object that was answered from its aggregate still had a new, empty list of matches, which was then cached. Later
counts omitted the object. `TestCachedAggregatesMatchReference` found it before the change was merged.

## Result

Three nodes, the store and the driver shared four CPUs of a busy machine. These are single runs of whole commits, on new seeds, and every
answer was right. The changes were not measured one by one. Search CPU is that of a 15 s profile.

| Load | | 0d9a875 | With the caches |
| --- | --- | --- | --- |
| 15 minutes preloaded (5 GB), the mix three times a second | Search CPU | 14.8 s | 10.4 s (0.70x) |
| | p50 of absent, trace, rare | 21, 21, 51 ms | 9, 10, 22 ms |
| | p50 of common, histogram, filter | 108, 9, 13 ms | 42, 9, **21** ms |
| The first 70 s of a burst of 12,500 lines/s, the mix twice a second | Search CPU | 11.0 s | 9.4 s (0.86x) |
| | Of that, records | 3.9 s | 2.4 s |
| | Of that, building filters | 0 | **2.2 s** |
| | p99 of absent, trace, rare | 80, 94, 121 ms | **151, 124, 173** ms |
| | p99 of common, histogram, filter | 211, 148, 80 ms | 110, 48, 57 ms |

The target of 0.25x is missed at these sizes. In the first minute of a burst the filters cost more than they save. Their cost follows the
rate and their gain the range, so by extrapolation they save about 15 s for those 2.2 s after 15 minutes. That is not measured.

In the preloaded run, the block scans of counts took 1.3 s instead of 0.7. The cause is not known: chance in the draw of texts, or filters
and records that evict lists of matches.

## Why the gram filters were removed

They were then measured alone: one commit with and without them, alternately on three new seeds, with the mix twice a second. Three nodes
shared four CPUs with other work at a lower priority. CPU time is that of all servers during the load, and every answer was right.

| Load | | With filters | Without |
| --- | --- | --- | --- |
| The first 55 s of a burst, 12,000 lines/s in total | CPU time | 54.1, 55.6, 55.8 s | 53.2, 52.2, 52.8 s |
| | p50 of absent, trace and rare | 14–19 ms | 15–19 ms |
| | Their p99 | 121–207 ms | 38–57 ms |
| 15 minutes preloaded (0.9 million lines), then 30 s | CPU time | 27.6, 28.1, 30.0 s | 24.4, 26.4, 26.3 s |
| | p50 | 11–32 ms | 11–32 ms |
| | p90 | 88–148 ms | 37–62 ms |
| | The slowest of 60 | 158–385 ms | 200–505 ms |

The last row favors the filters, but so did the slowest histograms, which use none. The filters cost CPU time in all six pairs, and did not
change the median. They may repay their build with more data and over many minutes of searches, which these runs do not show. A new attempt
should build them where a round has the lines already, so that no search waits.

## Not done

- The common text rebuilds about 1,000 lines from many blocks, and each block decodes whole list columns for a few rows. That is now the largest item.
- The overlay of a count is still listed and probed by each query.
- The quotas for a result in the newest sources were ported with the earlier measurement, on 30 nodes: a second phase in 4% of the hot
  common texts instead of 70%. Three nodes cannot show that gain.
