# The round trips of a search

**Problem.** On 30 one-core machines, the common text and the histogram missed their p99 of 300 ms by four to five times. The CPU
profile was flat and did not say where a search waits. So each query now logs its steps at the debug level.

## A trace

Minutes 5 to 10 of a tenfold burst on 30 one-core machines that were 45% idle, at commit 242b529. That has only the first four
changes of the next table. Times are medians in ms, with the number of tasks in parentheses. One run, about 145 searches a row.

| Search | Listing | Manifest | Round trips | Total p50 | KB of tasks |
| --- | --- | --- | --- | --- | --- |
| Common text, hot service | 16 | 30 | 98 (20), and in 53% of the searches 20 (1) | 183 | 946 |
| Common text, quiet service | 14 | 28 | 52 (23), 97 (28) | 223 | 396 |
| Order or trace ID, hot service | 14 | 29 | 63 (21), 131 (30) | 257 | 83 |
| Histogram, hot service | 13 | 30 | 48 to 65 (46), 106 (35), 57 (16) | 315 | 1,312 |
| Histogram, quiet service | 12 | 29 | 34 to 39 (36), 32 (32), 17 (6) | 151 | 145 |
| Common text, small tenant | 6 | 0 | 101 (1), with 39 bucket reads | 109 | 11 |

A round trip to 16 busy nodes takes about 50 ms even if each task computes for 2 ms. Three slow machines were last most often.

## Changes

Local figures are single runs of 30 one-core processes on a machine with a load average of 20 to 120, so only counts are reliable.

| Change | Before | After |
| --- | --- | --- |
| A flushed record stays readable for 2 s | 7% to 26% of the counts planned again | None in that trace |
| A record has a filter of its services, in memory only | A quiet service read all 1,100 records | 130 sources |
| A listing asks all three replicas, and the first to answer scans | A fixed hedge after 25 ms | No timer; half again as many listing requests. Not measured by itself |
| No cache of decompressed lines | 1% of all CPU time saved | Hot lines are final in level 0 |
| Flushers cache the level-0 objects of small tenants too | 39 bucket reads a search | None |
| Quotas allow for a result in the newest sources, or in the service's own objects | A second phase in 70% of the hot common texts | 4% |
| The coordinator counts late resends | A third round trip to 16 nodes | One node. At a tenth of the production load nearly every histogram still has it, for 7 ms; the cause is not known |
| Workers cache the digests that a probe found | Each count rebuilt the same lines, for 200 to 300 CPU ms | Once for each resend |
| A part names its builder | A new worker took its share of all parts, uncached | Only the parts of a node that left move |
| Short batches of unpublished data | While 2 GB a node drained, the scheduler demoted a task of 0.5 s, and a search took 7 times as long | With 2.6 GB and a larger weight for searches: mostly 2 to 3 times, at worst 3.7 |
| Listings name unreachable nodes, and the coordinator pings those | On 87 machines, searches lost 1 s for as long as a fault lasted, each on another coordinator | On 45 processes with one paused, none took over 320 ms after the first 5 s |

## Cost

Minute 7 of a sixfold burst on the local cluster, which was all that fit in its memory. A hot service had 7 GB, and a quiet one
0.1 GB. Searches ran one after another, so the digests of resends were mostly cached. No search read an object from the bucket.

| CPU ms | Common | Absent word, phrase | Order, trace ID | Histogram | Filtered count, never cached |
| --- | --- | --- | --- | --- | --- |
| Hot service | 248 | 267, 372 | 322, 295 | 162 | 551 |
| Quiet service | 133 | 55, 67 | 72, 69 | 56 | 108 |

About 80 ms of each hot search with a filter decompress records, whatever its range. Through a node that had just started, and
without pushes, the first search of each kind took 83 to 338 ms.

## Wrong guesses

- **Manifest pages make searches grow with the range.** Decoding them is under 0.1% of the CPU time.
- **A larger quota for the newest third of the sources suffices.** At another rate, 92% of the searches still had a second phase.
  Records and level-0 objects hold three hot services, so their weight is three times that of the service's own object.
- **An entry is late if it precedes the end of the base by 5 s.** Younger resends left a third round trip to three or four nodes.
  The delay between an entry's timestamp and its arrival tells them from punctual entries.

## Not built

| Option | Why not. Figures are estimates |
| --- | --- |
| One phase for the whole range | It saves a quiet search 50 ms. But a common text would get the priority of a full scan, and every worker would fill a quota. |
| Reading the manifest during the listing | It saves 14 ms, and replicas would have to learn manifest versions instead of marks. |
| Scanning the overlay during the read of the manifest | It saves 30 ms, unless the manifest turns out to list a scanned section. |
| Comparing the bytes of copies in a count | The 2,500 resent lines of a hot histogram would cross the network twice, which triples its messages. |
| More tasks for a node's records, on 4 cores | Tried: no gain in two pairs of runs, but the machine had no idle core. |
| An earlier hedge of tasks | Only records have a second holder. Any other hedge reads the bucket. |

After a cut of one zone healed, the retries of 30 s arrived within 6 s, and two slow nodes delayed all searches for 20 s. No change
here addresses that.
