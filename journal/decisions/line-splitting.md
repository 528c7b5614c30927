# Splitting lines into text and columns

**Problem.** zstd stores a 375-byte line in about 80 bytes. Its random IDs and numbers, by a rough count, need about
half of that. zstd codes all literals of a block with one Huffman table, and pays for a match after every number.
Higher levels gain only 6 to 8% ([block-codecs.md](block-codecs.md)).

## Design

An earlier prototype kept a dictionary of whole-line templates, and gained 1.4 to 1.6 times. Whole-line templates
multiply when a line has several enumerated fields (level × message × method × path), so `internal/block/split` uses a
graph: an edge is the text between two variables, and a node is a position. Variables after the same field name or word
share a node, so paths that diverge meet again. Each node has an entropy-coded column of edges and one of numbers.

- Hexadecimal IDs and UUIDs are packed into one binary stream, where zstd still finds repeated trace IDs.
- A number that is constant on an edge (a date, a version, a source line) becomes text again.
- A column is stored as is, as differences, or relative to the hour, minute, second or fraction of the entry's
  timestamp, whichever a sample favors.
- Planes that Huffman codes would store near their floor of one bit a value first used FSE, and are now sparse.
- A block stays plain zstd unless splitting saves at least 5%. That comparison is skipped if the split lines are 40%
  smaller than an estimate from a 32 KiB sample.

These parts were built together, and their separate gains were not measured.

## Results

`go run ./experiments/codecs -block-bytes 1048576 FILE...`: whole objects with heads and index, every line verified.
Cells are ratio / write MB/s / scan MB/s on one core. Sizes are exact. The load average was about 80 on 32 cores, so
compare speeds only within a row. The Loghub files have 2,000 lines each, and get timestamps unrelated to their text.

| Data | MinLZ | zstd | Split | Gain over zstd | Split ratio at 256 KiB |
| --- | --- | --- | --- | --- | --- |
| `mixed` | 3.67 / 400 / 2,601 | 4.11 / 156 / 719 | 7.02 / 132 / 521 | 1.71 | 6.54 |
| `long` | 6.86 / 643 / 2,830 | 7.57 / 313 / 1,631 | 12.94 / 277 / 1,204 | 1.71 | 11.11 |
| `bulk` | 4.08 / 564 / 3,902 | 4.47 / 212 / 1,233 | 7.88 / 138 / 698 | 1.76 | 7.31 |
| Android | 9.17 / 816 / 2,272 | 11.55 / 355 / 1,144 | 14.54 / 106 / 333 | 1.26 | 12.99 |
| Apache | 11.46 / 901 / 1,273 | 14.30 / 454 / 945 | 37.52 / 151 / 414 | 2.62 | 37.52 |
| HDFS | 4.72 / 564 / 1,711 | 5.35 / 202 / 943 | 7.57 / 95 / 272 | 1.41 | 7.20 |
| Linux | 10.13 / 880 / 1,610 | 13.77 / 496 / 1,208 | 14.43 / 72 / 242 | 1.05 | 14.43 |
| OpenSSH | 10.26 / 741 / 1,486 | 12.95 / 478 / 1,395 | 23.82 / 118 / 349 | 1.84 | 23.82 |
| OpenStack | 10.20 / 1,110 / 5,071 | 11.48 / 485 / 1,739 | 16.59 / 120 / 702 | 1.45 | 14.29 |
| Spark | 9.66 / 585 / 2,507 | 12.89 / 584 / 1,474 | 18.84 / 133 / 428 | 1.46 | 18.84 |
| Zookeeper | 9.54 / 821 / 2,596 | 10.76 / 408 / 1,408 | 19.05 / 119 / 394 | 1.77 | 19.05 |

The generated lines contain their entry's exact timestamp, and the tokenizer was written with their formats in view.
The Loghub rows are the better guide to other data: 1.05 to 2.6 times smaller than zstd, and 2 to 7 times slower to
write and to scan.

**Decoding.** The first decoder ran at 530 to 560 MB/s. It spent 30% in branch-free digit arithmetic, and 6% in
`memmove`, which Go calls for a 64-byte array assignment. A table of 4-digit groups and two 16-byte assignments gave
720 to 1,070 MB/s in alternating runs. Tokenizing and looking up edges are about 60% of a compaction to this form.

## Choice

Split suits the final form, where bytes are kept for weeks. Recent data, which incident searches read, stays MinLZ.

The speeds above are those of the first version, which decoded every line of a block.
[split-search.md](split-search.md) describes how searches avoid that, and has the current figures.
