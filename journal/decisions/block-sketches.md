# Sketches of blocks, and less work on unpublished data

**Problem.** At [an eighth of production](../measurements/eighth-of-production.md), searches took 11 to 22% of the CPU time, and an absent word 250 ms.
Over 15 minutes of a burst, the incident mix cost 0.7 to 0.86 times as much as on 0d9a875, and the target was 0.25.

A patched build logged each round trip, and labeled profiles by the kind of search. All runs are of `test-scale --tenants 1` with 20 ms of bucket latency,
on a shared machine, and every answer was right. CPU seconds are those of the last 20 s.

| Run | Arguments |
| --- | --- |
| Dense | `--nodes 6 --streams 4000000 --rate 50000 --read-rate 1 --probe-rate 1` |
| Burst | `--nodes 12 --streams 480000 --rate 6400 --burst 10` |
| Preloaded: a tenth of the 1/100 burst | `--nodes 3 --streams 480000 --rate 640 --burst 10 --preload 15m` |

## Sketches

A search for a rare text took 70 µs in each final block, three quarters of it to decompress and parse the directory. A hot service has 3,000 blocks in 15 minutes.

| Option | Result |
| --- | --- |
| Parsed directories in the cache | Not built: by estimate 250 KB a block, and the walk of the tree remains |
| Grams of the rebuilt lines | [Removed earlier](shared-search-work.md): 11.5 µs and 25 bytes a line |
| Grams of the stored fragments, the symbols that can meet between fragments, and ID prefixes | Chosen: 0.06 µs and 5 bytes a line |

The old filter paid for every line, although the encoder had already reduced them to a few distinct fragments. What a filter of fragments lacks is the text across their
boundaries. A matrix of 64 by 64 symbols says where a boundary can be, and inside a word or an ID there is almost never one.

| CPU ns a line, in memory | Absent word | Order ID | Trace ID | Phrase of known words |
| --- | --- | --- | --- | --- |
| Search of the block | 13.0 | 13.4 | 14.2 | 17.8 |
| With its sketch | 0.10 | 0.08 | 0.13 | 15.8 |

A sketch costs as much as five searches, so it is built at the second to fifth search that finds nothing in the block. In the preloaded run, rare, absent and trace
searches fell from 5.4 to 2.8 s (one pair). **A phrase whose parts all occur passes the sketch**, and so does a quarter of the trace IDs in small blocks of access lines.

## Unpublished data and late entries

| Finding in the dense run | Change |
| --- | --- |
| Late pushes stretch most blocks over minutes. Reads of the past and probes decoded the keys of thousands of streams, and then found no row. | Timestamps are tested first. |
| For that reason more sources span the start of such a read than a phase had room for. The survey missed some, and each of their tasks returned the whole limit: up to 25 MB. | Those sources do not count against the phase. Messages of reads and probes fell from 1,780 to 341 KB. |
| Each search parsed every cached record and decoded its heads, for about three lines of its service. | A cached record has the byte range of each service. |
| Every level-0 block that a query touched was copied to the cache, and again from it. Entries stayed for 15 s, needed or not. | The second search caches a block, without a copy. Entries leave after 3 to 6 idle seconds. |
| Listings and tasks shared a connection with the records that rounds fetch. | They have their own. One machine cannot show a gain. |

They were measured only together, in one pair: reads and probes fell from 19.5 to 6.8 s, and the incident mix from 24.8 to 13.3 s. The machine was busier in the first run.

Keeping a large tenant's record on one holder cut the first loads of records from 2.6 to 2.2 s (one pair), and did not change the total. Fewer tasks for summaries were not measured.

## The target is missed

In the preloaded run, the mix took 6.6 s on 0d9a875, and 7.2 s with these changes (one pair; 6.4 and 6.9 s on other seeds). It took 11.3 s before the sketches. Two more runs of
0d9a875 gave no figure: one was overloaded by other work, and one did not finish. The full rate, where blocks weigh ten times as much, did not fit on the disk.

[Rounds of records](rounds-of-records.md) had made each part a slice of time, in which all quiet services share blocks. A search of one of them opened over 200 parts for 20 MB of lines, and
filtered the lines of all. It cost as much as that of a hot service.

Since 5630fe68 quiet services have their own parts, 63 in this run. The mix then took **3.8 s against 5.3 s on 0d9a875, or 0.72 times** (one pair, both on four CPUs). Common text and filtered
counts are over half of that, and no sketch helps them.

**What failed.** `experiments/search/reduced-blocks.patch` caches the matching rows of such a block as a small record, for searches of the same text in other services. A hit took about 8 ms
instead of 30, but the builds used up the gain: 6.5 s with it and 6.4 s without, after a minute of searches, in simultaneous runs.

## Wrong guesses

- **The prober of resends takes 8% of the CPU time.** `Prober.Add` passes entries on to the final encoder, which was 53 of its 58 s.
- **Freshness probes are costly.** One has up to three tasks on three records. The cost was in the reads of 1,000 lines over all services.
- **The histogram grows with its range.** Summaries took 1 to 20 ms of it. It grows with the unpublished data, which was 30 to 37 s even in these runs.

## Not done

- A count over a backlog that overlaps published objects sends the key of each stream for its probes, so a cell holds about 100,000 entries instead of a million. That probably
  made the final counts of the cluster time out. Probes by timestamp alone would need no keys, but a cluster version, since an older worker would find no copy.
- A count still has three round trips, and lists the fingerprints of all unpublished entries each time.
