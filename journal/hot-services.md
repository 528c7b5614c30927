# The final encoding at the flush

A large tenant's line was compressed for its record, compressed again for level 0, uploaded, downloaded, shredded and uploaded
again. On 30 one-core machines that moved about 1,400 bytes through the bucket for each line of 1.5 KB, and bytes cost as much
there as computing. Flushes, rounds and probes were over a third of the nodes' CPU time.

All local figures are from a shared machine under a load of 30 to 100, and are single runs unless they have a range.

## Options

| Option | Bucket bytes of a hot line | |
| --- | --- | --- |
| Level 0 is the records' own blocks | 1,200 (estimate) | Not built. It saves as much CPU time as the last option, but no bytes, and each search and each part would decode all heads |
| Final blocks at the flush, which the manifest adopts in place | 200 (estimate) | Not built. A hot service gets 4 objects a second instead of 0.2, all on the busiest nodes, and collection and rebuilds need a second kind of key |
| The flusher copies its own final blocks | 400 (estimate) | Not built. Searches stay on the shard's nodes, to save 2% of a node's traffic |
| Final blocks for all services | 750 (estimate) | Not built. A quiet service would share a block in every flush of every partition |
| **Final blocks for hot services; a round copies them by service** | 600 | Built |

The open question was copies: 2% of the pushes are resent, so each flush has some. But nearly all are outliers in time. The flush
takes the quartiles of a service's timestamps, and leaves what lies far from them in the fast encoding. A round joins the
fingerprints of the final blocks in a hash table, and encodes a block again only if it must drop an entry.

Ordering the blocks, so that each omits what earlier ones have, would have been simpler than comparing entry order. It would keep
the later copy about every fourth time, and each earlier copy is an unchecked object that all counts must probe.

## What each change gained

The same commit, with one change disabled. `varied-bulk --concurrency 4`, three alternating runs:

| | Lines per CPU-second |
| --- | --- |
| All changes | 95,100 (87,600–98,900) |
| Without hot services | 82,400 (76,700–84,500) |
| With Content-MD5 instead of CRC-32C | 87,100 (83,200–87,400) |

About half of the checksum's cost was in the simulated store, which had to learn that header. No real store was tested.

`test-scale --rate 9500 --burst 10` on 8 nodes with one core each, for 30 s. The small tenants' flushes are included:

| | Before this work | Without hot services | With them |
| --- | --- | --- | --- |
| Bucket bytes, written and read | 674 MB | 688 MB | 474 MB |
| Flushes, parts and probes, without the final encoder | 9.4 CPU-s | 7.8 CPU-s | 5.5 CPU-s |
| Search tasks | 9.4 CPU-s | 8.4 CPU-s | 6.1 CPU-s |

The first column also lacks other work on the codecs and on searches. A tenant with many streams and no hot service gains nothing:
its flush is still 16% of the CPU time, half of it MinLZ, and its probes are 8%.

At first half of `varied-bulk` missed the new path, because only one of three flushes got the encoder's memory. It may now borrow
that of rounds. Digest tables were deleted: a builder no longer sees most lines, and hashing them took 1% of all CPU time.

## Rounds, windows and balance

None of these was measured by itself.

- A search of a quiet service pays for each block, and had three for each round, every 2 to 4 s. Busy rounds are now 5 s apart, and
  late entries of 6 minutes share one window.
- The slowest machine decided every search. A replica now uses a share of its flush turns that is the square of its relative speed.
- Longer rounds give a hot service about 6 objects for each node in 15 minutes, so random placement would give some nodes twice
  the mean. The owner now balances them by the manifest.

## Amplification

`go test ./internal/storage/compactor -run Amplification -age-large-tenant -v` ages real lines on a virtual clock, with 2% of the
pushes late by 15 s and 0.5% by up to 5 minutes. A read counts each overlapping block whole, and the worst range is reported.

| | Limit | 2,200 lines/s | 15,600 lines/s, 90% hot |
| --- | --- | --- | --- |
| Writes of a line | 3.1 | 3.00 | 3.00 |
| Commits a second | 1 | 0.10 | 0.10 |
| Read for 10 s, before the join | 4x | 3.5x | 2.1x |
| Read for a minute, after the join | 4x | 1.6x | 1.2x |
| Objects before and after the join | | 417; 26 | 180; 21 |
| Request of a scan of all lines, after the join | 1 MB at least | **0.73 MB** | **0.73 MB** |
| The same for a quiet service | | **0.11 MB** | **0.15 MB** |

The 10 s first read 4.5x, because compaction merged the late runs of half an hour. They now wait for 3 hours; the last column
was measured before that. Requests are small because a scan's batch of 8 MiB lies in about 12 groups of frames. A larger batch
should fix the first row. The second needs joins that regroup by service, with several times the memory or the requests.

## The drain

Five one-core nodes held 150 s of 17,000 lines/s, and one was killed. Four kinds of search ran every 1.5 s each. Ratios compare
each 5 s of the drain with the median of the 5 s before it.

| Flushes of the backlog | Medians | Slowest search | Drain |
| --- | --- | --- | --- |
| With their usual weights | 1.8 to 11x | 14x | 28 s |
| Yielding while the backlog is smaller than ever (two runs) | 0.9 to 3.1x | 7x | 28 and 43 s |

All four nodes flushed equal shares, within 20%, and no search failed. The limit of 2x is still missed. Rounds and the publishing
of small tenants do not yield, which is the next thing to try. Backlogs of several GB for each node were not run.

## What the simulation found

Joined objects had been rare, and rounds made them common. An unchecked one had no trailer, so a rebuild took it for a sorted
run. A forced compaction left the expired blocks of a split one, and missed earlier copies that a concurrent merge wrote.

## Not built

At 600 MB/s, resends would touch nearly every block of the last two minutes in each round, for an estimated 20 µs a line. Probing
late entries once a minute would divide that by six, but each count would then have to probe them.
