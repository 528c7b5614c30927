# Running a search where the bytes are

**Problem.** With rare, absent and trace searches in the mix, 77% of the incident searches of a burst failed on 30 one-core
machines. A search that matches little covers its whole range, and its workers fetched 373 GB in 5.6 million reads. The
coordinator held every block list, and needed two round trips for each step. The querier had grown previews, a straggler
rule, a table of slow nodes, forwarding, work stealing, an adaptive window for the bucket and six caches to hide this
(`incident-search.md`, `search-cost.md`, `scan-scaling.md`, `saturated-object-store.md`). All of those are gone. They were
removed together with the design that needed them, and not measured one by one.

**Choice.** Each source goes to the node that already has its bytes, as a descriptor, in one request for each node. That node
is found without a directory: by rendezvous hash for a part, and from the listing for a record or a level-0 object. The disk cache
is one sparse file for each object, with the present ranges only in memory. It starts empty, so it needs no format and no recovery.

## Cost of one search

Twelve nodes with `GOMAXPROCS=1` on one overloaded machine, 20 ms of store latency, and one tenant with 12,600 varied lines of
1.5 KB a second. Searches ran one at a time from the 100th second on, 22 or more for each row, with warm caches and no bucket
request. A hot service had about 0.7 GB. CPU time is that of all nodes, from profiles. Single runs; they vary by about 20%.

| Limit 1,000 | Hot service: CPU ms, tasks, message KB | Quiet service |
| --- | --- | --- |
| Text in 1% of the lines | 180, 13, 946 | 47, 10, 31 |
| Absent word | 48, 15, 10 | 26, 9, 9 |
| Absent phrase | 68, 14, 12 | 29, 10, 10 |
| Absent order ID | 60, 15, 10 | 25, 10, 9 |
| Absent trace ID | 67, 16, 13 | 25, 10, 9 |
| No filter | 32, 13, 505 | 58, 18, 567 |

The common text still scans 2.5 times the bytes that hold its result. About 40% of a quiet service's search reads records that
do not have it.

## What each mechanism gains

| Mechanism | Without | With |
| --- | --- | --- |
| Quotas, for a common text on a hot service | 2,347 KB; 544 MB scanned | 1,267 KB; 370 MB |
| A survey of the heads before an unfiltered search of a hot service, with a limit of about 256 | 500 KB; 31 ms | 141 KB; 12 ms |
| The same, on a quiet service | 283 KB; 27 ms | 160 KB; 31 ms |
| Decompressed level-0 lines kept for 15 s: share of all CPU time in reading and decompressing them | 3.7% | 2.5% |
| Phases sized by the rate of matches | No difference on two minutes of data | A search of 400 objects for the entries of 40 opens at most 80 |

The cache of lines gains little on this machine, where rounds keep up. It stays because decompression took 14 to 21% of all CPU
time on 30 real machines, and grows just when rounds fall behind. It has not been measured there by itself.

## What failed

- **Hedging a late task at once.** On 30 machines 9% of the tasks were hedged, and searches read 44 MB/s from the bucket although
  everything was cached somewhere. That loaded the machines that were late. A hedge now also waits for the time that its objects
  would take at 10 MB/s, and a node that was merely slow keeps its objects. A later run hedged 0.4%, and read 1 MB/s.
- **Demoting a query after 3 s.** Searches that were late because of load became scans, and a histogram took up to 52 s.
  Ordering by planned bytes put a histogram behind every scan too. Tasks now have deadlines, and only a heavy query is demoted.
- **Scanning records on the flusher.** It saves a request, but the 12 flushers of a burst were the saturated machines.
- **Assuming that the first-ranked replica flushed.** While 1.3 GB of backlog drained, a search fetched 185 MB and took 1.6 s instead
  of 0.3 s. The listing now names the flusher.
- **Quotas alone for unfiltered searches.** The newest 1,000 lines of a hot service lie on a few nodes, and 3.5 MB crossed the network.
- **Lowering a task's limit to fit its memory, without a check of progress.** A page of 50,000 lines on one timestamp never ended.

## Many entries on one timestamp

Going backward, a later copy of an entry can outrank newer entries, so a bounded collector cannot know that it is right. It remembers
the first copy that it discarded. A second pass looks up the earliest copies of what it kept; if they still precede that one, the
result is exact. Only otherwise, or for a large `skip`, does one worker merge the timestamp. The newest 100 of 3,000,000 lines take
0.64 s and allocate 26 MB on three nodes together (`BenchmarkThreeMillionTies`); they took 37 s and 1,930 MiB.

## Not built

- Scanning records within the listing request. It would save a round trip, but both listed replicas would scan. Records are listed
  in about 16 bytes each instead, and serving listings takes 1% of the CPU time on 30 machines.
- A cache of results by part. Rare, absent and trace texts do not repeat, and a common text needs only the newest seconds.
