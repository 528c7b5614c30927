# Publishing large tenants in rounds

On 5dcd682 a search opened every level-0 section of its tenant, and a count merged all of them. In a 20-minute burst on 30
machines, 77% of the incident searches failed. The remedy is to keep only seconds unpublished, and to publish objects that
share no entry, so that their counts add up.

All figures are from single runs on a shared machine, with `varied` lines of 1.5 KB and 20 ms of bucket latency, unless
they say otherwise.

## The protocol

| Question | First design | Built | Why |
| --- | --- | --- | --- |
| What is checked | A sorted run, with a summary object | Each object, with the summary inside | No further PUT, and retention cannot outdate a summary |
| Who says that a tenant is large | The distributor, by a flag | The distributor, in the record's ID | Replicas first classified by size. Both classes then shared one ID sequence, the sets of IDs fragmented, and searches slowed from 0.25 to 1 s in 4 minutes |
| Where its records are flushed | With all other tenants | To objects of large tenants only | Small tenants get no more sections, and a notice is released whole, by the existing ledger |
| An offer | A hint, confirmed later from the manifest | A call that returns after the commit | One mechanism. The calls run the round, so the owner has no state or goroutine of its own |
| A commit that finds new checked objects | Fails, and probes again | Commits the overlapping objects unchecked | No starvation. The owner then probes them again, and rewrites only those with a copy |

The first commit rule compared object IDs. A join during a round then looked like a new writer, and on `varied-bulk` 43% of
the lines were encoded twice. Each object now records since which version its entries have been checked.

## Keeping up

The first version started a round every 10 s, with parts of 48 MiB on random workers. On 30 one-core machines the largest
tenant's rounds took 16 s on average, and in a longer run fell 75 s behind.

The wrong guess was that a probe is cheap, since it reads only heads. But 2% of the pushes are resent, each over many streams,
so a part compared lines in about 100 old blocks, with one request after another. Probes now go to the nodes that built the
objects. On 8 nodes at 36,000 lines/s, in 30 s of the steady state:

| Probe | Range reads | Bytes read | Mean round | Slowest round |
| --- | --- | --- | --- | --- |
| From the bucket | 3,397 | 1,231 MB | 1.7 s | Over 10 s |
| On the builders | 217 | 430 MB | 0.8 s | Under 2.5 s |

Four more changes followed from the same 30-machine runs, in which the first-ranked replicas of the burst were saturated and
built as many parts as idle nodes. None was measured by itself: a round starts when 128 MiB wait; a part goes to the node
that reports the earliest finish; a late part is hedged; and the replicas take turns at flushing.

After a bucket outage, one round of 640,000 lines took about 30 s on 5 nodes. Bounding the reported speeds to a ratio of 3
gave 13 s for 410,000. The rest was imbalance: parts that were key ranges, or time ranges of one stream, had 5 to 132 MB
in one round, and the small ones made the large ones look late. A part now runs from one (key, timestamp) to the next.

## After the round

Encoding a line takes about 20 µs, so a checked run of 2 MiB or more is never encoded again, not even by `admin compact`.

| Way to reduce 8,640 objects a day | Estimate | |
| --- | --- | --- |
| Merge and encode again | An input holds a decoded block of 8 MiB, so 1 GiB allows 2 to 4 inputs. About 40% more CPU | Rejected |
| Copy each service's blocks from 256 rounds | About 8 requests for each block, or 10,000 a second in production | Rejected |
| Copy whole objects with nearby keys into one | One request for each object, and 6 to 40 times fewer objects | Built; its effect on searches is not measured |

The blocks of a joined object overlap. A differential test found that `last_over_time` relied on their order.

Forced compaction first merged earlier copies with all runs that overlapped them. At a small fan-in that never ended, because
a merge without the later copies writes the earlier ones again. It now probes for an object that has them.

## Not built

Packs, which would keep small tenants in shared objects for hours. Their PUTs are therefore not reduced.
Nor does the flusher write the final encoding: with 2% resends, most blocks of 8 MiB would have a copy to remove.

## Who classifies a tenant

At first each replica did. Large and small records then shared one series of IDs, and only the large ones were published, so every
summary and listing had a range for each small record. On 30 one-core machines the median incident search rose from 0.25 s to 1 s
within 5 minutes. The distributor now decides, and gives large records their own series; exchanging summaries fell by about 5% of
all CPU. A threshold of 1 MiB/s made 35 to 50 of 300 tenants large, because each lease reports up to 1 MiB at once.
