# Compacting slices

Compaction probes slices without rewriting them, keeps a few resent lines in spare objects, and joins slices once, after three hours. That join encodes
small blocks again. **The target of 1.3 times the stored bytes written and 0.3 times read is missed on purpose:** a sliced line is written twice and read once,
because the alternative fails the targets for stored bytes and for searches.

## The reads of a forced compaction

Six nodes with 1 GiB took 8,000 lines/s of two tenants for 60 s, 22% of the pushes resent, and then a forced compaction. It read 1,751 bytes a line, against 430
with rounds. The guess was that each part of a divided merge decodes a block of every slice. **That was wrong: no merge was divided.** A log of each merge and
each read showed this, of 607 MB:

| Reads | MB | Cause |
|---|---:|---|
| Probes | 387 | A probe took 8 MB of entries at a time, in key order. Each batch read every block in its key range, and a block of a slice overlaps many batches. |
| Verifications | 106 | A copy was dropped only after all of its holder was read. |
| Inputs | 55 | The first seconds of a tenant go through level 0, and are published after their resends. These earlier copies were merged with their holders, two objects at a time. Each such merge probed everything again. |

The first cost is the product of the unchecked and the checked bytes, which explains the 4,122 of a longer run.

| Change (`b7ae3083`) | Effect |
|---|---|
| Earlier copies go to a spare object, as those of a slice do | No holder is rewritten, and nothing is probed again. It deletes the merge of copies. |
| A lookahead reads the inputs' heads first, searches for as many fingerprints as fit, and keeps the rows that it finds | Each block is read about once. A batch with an entry that it has not searched starts a new search, so no result depends on it. |
| A merge verifies at most 1 MiB plus twice its size, and keeps further copies as spare | A repeated import is still dropped. A few resends read no whole holder. |

Together: **234 bytes read, 321 written for 296 stored, and 2.0 CPU seconds instead of 14.2** (one run each; the first and the last change were not measured alone).
What remains is the blocks that hold a copy, once. Digests instead of rows would need less memory, but would drop a line on a hash.

Until cluster version 3, earlier copies stay in their unchecked objects. Results are exact, and counts of those objects are slower.

## Unchecked runs beside slices

Rounds checked what a large tenant had sent through level 0. Without them, those runs and its late entries would stay unchecked until their day ends, and each count
would probe the slices for them. A background pass now checks them after 20 minutes, if their day has slices. That costs one probe for each pass, which one count
would also pay. It was tested, but not measured at full size. A step also skips the young slices, which would otherwise fill its list of 16,384 objects for three hours.

## What a join must do

`BenchmarkJoinedSlices`: 48 slices of 32 MiB, a million lines without a burst, and 20 cold searches of each kind. Each cell has GETs and MB. Those of a
word in all services vary by a third between runs. "Rounds" is four slices that were sorted together and cut by key, and then joined by copying.

| Layout | Stored MB | One service: word | Trace ID | Count | All services: word | Trace ID |
|---|---:|---|---|---|---|---|
| Rounds | 255 | 11; 0.7 | 2; 1.8 | 2; 0.01 | 326; 30 | 4; 3.5 |
| Not joined | 281 | 192; 1.2 | 144; 1.6 | 48; 3.2 | 416; 59 | 296; 50 |
| Copied, 64 MiB at a time | 281 | 26; 1.1 | 5; 4.0 | 5; 0.04 | 951; 74 | 5; 4.0 |
| Copied, 256 MiB cut by service (`61482fa6`) | 281 | 11; 1.1 | 2; 1.1 | 2; 0.01 | 408; 56 | 5; 3.9 |
| Merged, 8 at a time | 249 | 24; 0.6 | 6; 2.8 | 6; 0.04 | 279; 28 | 12; 3.7 |
| Merged, 48 at a time | 250 | 11; 0.6 | 2; 1.4 | 2; 0.01 | 192; 26 | 8; 5.1 |
| 256 MiB, blocks combined to 4 MiB | 256 | 18; 0.8 | 3; 3.0 | 3; 0.02 | 360; 31 | 5; 4.4 |
| **256 MiB, blocks combined to 6 MiB (`c5cd65f0`)** | **252** | 15; 0.7 | 3; 3.0 | 3; 0.02 | 332; 28 | 5; 4.4 |

- **No join** meets the target for traffic, but makes 17 to 74 times the requests, except for a word in all services. A month of the largest tenant would have 45 million objects.
- **Referring to the blocks** from a shared index was not built. It would save the reads of indexes and summaries, but neither those of blocks nor the 10% of bytes.
- **Copying** keeps the small blocks: a slice has under 1 MiB of each service. They cost the 10%, and three times the CPU time of a search of all services.
- **Merging** needs 20 MiB for each input, so a node with 1 GiB would merge two slices at a time.
- **Combining** each service's neighboring blocks needs the memory of one. It copies blocks over 3 MiB, so the hot streams of a burst are not encoded again.

The chosen layout still makes one more request than rounds for one service's ID or count, and four more for a word. The benchmark's 281 MB leave a second, small join.
A cold search for the newest 1,000 lines of all services reads 17 MB instead of 7 without a join.

**Cost.** A join takes about 21 µs a line instead of 9, on a loaded machine. At the production load, that is about 28 more cores, or $800 a month, in the class of compaction.
The 10% of the sliced lines' storage are $6,500.

With background compaction every 5 s, four nodes with 2 GiB and 6,000 lines/s of one tenant for 150 s, with searches (one run each):

| | Stored bytes a line | Written | Read |
|---|---:|---:|---:|
| Rounds (`c5c249a5`) | 309 | 595 | 1,565 |
| Slices (`03b19096`) | 276 | 495 | 482 |

Those joins came within the tables' horizon, which the default of three hours never does, and the reads include the searches.

## Not done

- The tenants below 3 MiB/s, 41% of the production load, are written in the fast encoding by the flush, the publication and about two tiered merges, and then in the
  final one. By estimate that is ten times what they store. Slices for smaller tenants would remove most of it. So would a dense first tiered merge, but a search
  of one service would then open an object of each run instead of a few for each day.
- The parts of a divided merge each read heads of the slices that they overlap. Their number is only limited by the probed bytes.
