# Version 2 of blocks and objects

## Problem

Version 1 had two frames for a block. A search for an absent text fetched every body and decoded every head of its range, any
metadata forced a count to read bodies, and the index held every pod name. A checksum was valid at any offset of any tenant, and
covered only the encoder's output. [line-codec.md](line-codec.md) covers the columns of lines; this file covers what surrounds them.

Figures are CPU time on one core of a machine with a load of 45 to 90 on 32 cores, from single runs of the benchmarks in
`internal/block`. Times varied by up to 2x between runs; sizes are exact. The fixtures are ten seconds of one tenant of the
`varied` generator: *burst* (1.5 KB lines, 3 streams), *streams* (1.5 KB, about a line a stream, 40 services), *mixed* and *small*
(365 B), *bulk* (375 B, 24 streams), and the OTLP records of `wide`.

## Decisions

**Many frames, ordered by kind.** The line filter runs before the head is read. The codec asks for its sections lazily, which
would be one round trip for each block. A block that needs a missing frame is therefore put back in the queue, and all such blocks
share the next round trip. A kind that two consecutive blocks needed is fetched for all. In the test of 30,000 entries, an absent
text, ID or metadata value takes one round trip and no head, and a common text two.

**Stream keys as dictionary columns by position.** A matcher runs once for each distinct value, and the index builder takes the
dictionaries instead of parsing every key. Columns by name would need streams × names codes, which is quadratic for odd labels.
Rebuilding each key when the merge reached it was 19% of a flush of *mixed*, in cache misses. Building a block's keys when it is
opened took that flush from 3.2, 3.4 and 4.6 µs a line to 2.5, 2.7 and 3.0.

| Bytes for each line, final | Head | Identity | Sizes | Metadata | Index and postings | Total |
| --- | --- | --- | --- | --- | --- | --- |
| burst | 1.7 | 0.4 | 1.5 | 5.2 | 0.02 | 206 |
| streams | 8.3 | 3.5 | 1.5 | 5.3 | 1.9 | 253 |
| mixed | 4.2 | 3.4 | 1.2 | 5.3 | 0.3 | 73 |
| bulk | 2.2 | 0.1 | 1.2 | 4.6 | 0.01 | 64 |
| OTLP | 3.4 | 0.5 | 1.1 | 38.5 | 0.02 | 55 |

Moving large labels to the postings frame leaves 4 KB to open for *streams*, instead of 93 KB.

**Line lengths stay, in their own frame.** The codec does not need them, and they cost 0.6 to 2%. Without them, volume and
`bytes_over_time` would rebuild every line, at 1 to 4 µs, where reading a head takes about 0.02.

**Block size and service cuts.** Stored bytes for each line / ns for each line of one service, for an absent text:

| Block, cut at a service of | burst | streams | mixed | bulk |
| --- | --- | --- | --- | --- |
| 1 MiB, 512 KiB | 231 / 191 | 272 / 280 | 76.7 / 89 | 68.8 / 54 |
| 4 MiB, 512 KiB | 212 / 73 | 255 / 205 | 73.1 / 52 | 64.9 / 15 |
| **8 MiB, 512 KiB** | 207 / 46 | 255 / 167 | 73.1 / 77 | 63.8 / 13 |
| 8 MiB, 2 MiB | 207 / 39 | 251 / 409 | 70.9 / 188 | 63.8 / 10 |
| 8 MiB, never | 208 / 65 | 250 / 424 | 70.7 / 171 | 64.2 / 18 |

A cut at 128 KiB made *small* 10% larger. The price of 8 MiB is memory: a writer has about 80 MiB live, and a merge input 15 to 21.
A node with a limit of 256 MiB peaked at 271 MiB in the dashboard test while these buffers were in `sync.Pool`s, which keep one
for each processor. With one shared list, verification in chunks, and other changes of the same hour, it peaks at 197.

**Small blocks.** Bytes for each line, zstd / shredded:

| Raw size | 3 to 17 KB | 33 to 59 KB | 104 to 178 KB | 370 to 600 KB |
| --- | --- | --- | --- | --- |
| mixed | 269 / 279 | 190 / 196 | 150 / 143 | 133 / 105 |
| bulk | 162 / 168 | 123 / 123 | 112 / 97 | 114 / 86 |
| OTLP metadata | 123 / 80 | 105 / 63 | 95 / 49 | 85 / 40 |

Lines are shredded from 32 KiB, and metadata from 4 KiB.

**Records are cut at services of 32 KiB.** Filtering one service of *burst* fell from 2.4 to 1.1 µs a line for 1% more bytes, and
*bulk* from 0.33 to 0.23 with 2% fewer. OTLP pushes with ten services grow by 14%. Cutting at every service failed: records
of *streams* and *mixed* grew by 41% and 99%, and searches were no faster, since each of 40 blocks has a head. A service with 1/40 of a
record thus still costs 12 to 30 µs for each of its lines, which is 0.3 to 0.7 µs for each line of the record. In level 0 it costs 0.13
to 0.55 µs, and a count 18 to 58 ns.

**MinLZ level.** Bytes / µs for each line of a record:

| Level | burst | streams | mixed | bulk |
| --- | --- | --- | --- | --- |
| SuperFast | 744 / 3.6 | 827 / 3.8 | 206 / 0.7 | 170 / 0.8 |
| SuperFastSIMD (before) | 533 / 3.9 | 603 / 4.4 | 143 / 1.1 | 118 / 0.9 |
| **FastestSIMD** | 474 / 4.9 | 510 / 5.5 | 128 / 1.2 | 102 / 1.2 |
| BalancedSIMD | 456 / 10.2 | 487 / 9.9 | 122 / 2.2 | 98 / 2.5 |

A record is sent twice and written three times, and moving a byte costs about 25 ns on the one-core machines, so 60 bytes are worth
more than 1 µs there. On loopback it is probably a small loss; that was not measured by itself.

**Verification** reads each final block with the query's own reader, 32 KiB of lines at a time. It is 24 to 31% of writing the
final form, and 9% (*mixed*) to 14% (*bulk*) of a node's CPU. Rebuilding the lines is about 90% of that. Sampling would miss the rare
line that it exists for. A failure falls back to zstd, because an error would stop that tenant's publishing for good.

**No version for the level rules.** A merge mixes entries of both releases in one block, so a version in the head would be wrong.

## Whole cluster

`ringlog-bench` with background compaction, three nodes and `GOMAXPROCS=2`. *Before* is commit dc3b87d, so the difference includes
rounds and summaries. Ringlog's runs alternated. VictoriaLogs' figures include its forced merge.

| | varied-mixed | varied-long | varied-bulk |
| --- | --- | --- | --- |
| Stored bytes for each line: before, after, VictoriaLogs | 98, 75, 230 | 404, 263, 862 | 85.5, 64.1, 126 |
| Ratio to VictoriaLogs (target) | 0.33 (0.35) | 0.31 (0.4) | 0.51 (0.5) |
| Thousand lines per CPU-second, before | 26.8, 24.9, 28.2 | 10.2, 8.8, 9.0 | 53.6, 57.4, 60.1 |
| After | 21.9, 23.7, 23.5 | 9.0, 9.1, 10.1 | 59.4, 67.2, 69.2 |
| VictoriaLogs | 14.0, 15.9 | 7.1, 8.0 | 33.7, 36.3 |

With the keys built early, two simultaneous pairs on *mixed* gave 20.1 against 21.5 before, and 24.6 against 25.5. So *mixed*
still costs 5% more, and Ringlog has 1.2 to 1.9 times the peer's lines per CPU-second, far from 4. A node's CPU on *mixed* is
shredding 19%, verification 9%, up to three MinLZ encodings 14%, and merging 6%. Heads are 4%. No single step is left to cut in this
package: the next gain is to encode a line fewer times.

OTLP takes 55 bytes a line in final blocks, and VictoriaLogs 86 on disk, which is 0.64 against a target of 0.6. The random trace, span
and request IDs alone are 32 bytes, and all resource attributes together 0.1.

`test/differential` fails in 11 of 12 seeds when the prefilter drops every block, so it does reach the shredded form.
