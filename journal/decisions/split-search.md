# Searching split blocks without decoding them

**Problem.** Split blocks ([line-splitting.md](line-splitting.md)) were decoded completely before the line filter ran, at
0.4 to 1.4 GB/s. On `mixed`, a substring count took 286 ms of CPU against 316 ms for VictoriaLogs; the goal was half. A
search for one request ID in `bulk` took 2,966 ms.

## Design

A literal can span texts, numbers and IDs, so searching each column for it would miss matches. Instead its first 64 bytes
become a Shift-And matcher, whose state is one word. The effect of an edge's text on that state is a shift and three masks.

1. **The graph alone.** States are propagated along the edges until they stop changing, with every number and ID taking
   all possible values. If no edge can complete a match, the block is rejected, and no column is decoded.
2. **IDs.** Any ID could hold a hexadecimal literal. So the literal's longest run of such digits is searched in the binary
   IDs, at both alignments, and step 1 is repeated for IDs that lack it.
3. **Paths.** Otherwise the choice columns are decoded, and the edges of each line are traced without any output. If
   the literal lies within edge texts, the lines that take those edges match. If not, the matcher runs along each path,
   and formats only the numbers from which a match can still be completed.
4. **Expansion** writes only the candidate lines of the selected streams and times, and the ordinary filter tests them.
   A metric query whose filter is one literal, or one alternation of literals, expands no line that step 3 has proven.

Steps 1 to 3 may keep too many lines, but never too few. `filter_test.go` compares them with a plain search.

## Results

`go run ./experiments/codecs -block-bytes 1048576 FILE...` scans whole objects, heads included, and checks each count.
Speeds are MB of lines for each CPU-second, the best of three runs in which the versions ran side by side. The 32-core
machine had a load average of 30 to 40, and **the worst run was often a third slower**, and on the smallest files up to
63% slower, so small differences mean nothing.

The searches are chosen by rule: *rare word* and *rare number* are the longest word with a digit and the longest number
of the middle line, and *1%* and *common* are the words nearest to 1% and 50% of the lines. Each row adds one change.

| `bulk` | Scan | Absent word | Rare word | Rare number | 1% | Common | Count 1% | Count common |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Full decoding | 1,081 | 1,041 | 1,055 | 1,066 | 1,055 | 926 | | |
| Steps 1 to 4 | 711 | 7,335 | 5,583 | 663 | 1,532 | 978 | | |
| AVX2 expansion, sparse planes | 1,441 | 10,340 | 7,443 | 942 | 2,073 | 1,297 | | |
| Only numbers that can complete a match | 1,444 | 10,814 | 7,532 | 1,859 | 2,317 | 1,324 | | |
| Counts without lines, AVX2 planes | 1,469 | 10,558 | 8,075 | 1,935 | 2,152 | 1,149 | 2,493 | 2,148 |
| Tracing by segments | 1,497 | 10,321 | 7,702 | 1,897 | 2,458 | 1,302 | 3,526 | 2,611 |

The second row made full scans and number searches a third slower, because it makes several passes. The stages alone, in
ns for each 375-byte line of one block:

| Change | Before | After |
| --- | --- | --- |
| Expansion in AVX2, with no branch for a number | 180 | 105 |
| Decoding number columns with AVX2 | 27 | 21 |
| Choices and tracing, by segments of up to 4 edges | 58 | 41, and 13 more if variables are needed |
| One search of all edge texts before the search of each | 5.4 | 3.9 |

Sparse planes replaced FSE, which took 10% of a search. Objects grew by 0.3 to 0.8% on the workloads, and changed by
−3 to +4% on Loghub.

In a cluster, a search for a request ID spent a quarter of its CPU on allocating and copying buffers. Scanning cached
blocks in place, allocating the output only for expansion, and searching IDs by byte pair took `bulk` from 337, 353 and
354 ms to 227, 228 and 242 ms, in alternating runs. These three were measured only together.

### Split against plain zstd

Cells are split / zstd. The JSON, logfmt and access logs come from a separate generator, and were not used for tuning. Each
Loghub file is one block, which holds the rare text and so is never rejected.

| Data | Ratio | Write | Scan | Absent word | Rare word | 1% | Count 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `mixed` | 7.00 / 4.11 | 251 / 225 | 1,168 / 1,113 | 5,138 / 1,186 | 4,213 / 1,161 | 1,883 / 1,171 | 2,431 / 1,162 |
| `long` | 12.84 / 7.56 | 222 / 424 | 1,380 / 1,888 | 4,876 / 1,935 | 4,213 / 1,868 | 3,042 / 1,909 | 3,554 / 1,864 |
| `bulk` | 7.86 / 4.47 | 280 / 281 | 1,497 / 1,434 | 10,321 / 1,335 | 7,702 / 1,278 | 2,458 / 1,287 | 3,526 / 982 |
| JSON | 7.49 / 4.78 | 246 / 363 | 1,179 / 1,316 | 4,934 / 1,288 | 3,187 / 1,273 | 1,631 / 1,252 | 2,486 / 1,288 |
| logfmt | 6.92 / 4.39 | 338 / 361 | 1,220 / 1,430 | 14,351 / 1,367 | 7,994 / 1,376 | 2,364 / 1,391 | 4,671 / 1,376 |
| Access log | 7.45 / 5.15 | 268 / 396 | 1,064 / 1,661 | 16,498 / 1,648 | 7,869 / 1,603 | 2,032 / 1,583 | 3,530 / 1,572 |
| Android | 14.03 / 11.54 | 242 / 643 | 909 / 2,759 | 3,730 / 2,893 | 806 / 2,127 | 1,170 / 2,547 | 1,779 / 2,587 |
| Apache | 37.02 / 14.30 | 371 / 885 | 968 / 2,316 | 7,836 / 2,723 | 923 / 1,519 | 1,871 / 2,455 | 2,820 / 2,578 |
| HDFS | 7.39 / 5.34 | 169 / 300 | 696 / 1,639 | 4,747 / 1,816 | 773 / 1,466 | 1,106 / 1,829 | 2,222 / 1,788 |
| Linux | 14.90 / 13.77 | 164 / 941 | 645 / 2,681 | 3,728 / 3,019 | 708 / 2,832 | 1,056 / 2,939 | 1,527 / 2,671 |
| OpenSSH | 22.81 / 12.95 | 273 / 822 | 889 / 2,268 | 5,459 / 2,681 | 904 / 2,480 | 1,533 / 2,558 | 2,345 / 2,564 |
| OpenStack | 16.35 / 11.48 | 309 / 666 | 1,543 / 3,161 | 13,231 / 3,515 | 2,442 / 3,488 | 2,479 / 3,527 | 3,904 / 3,547 |
| Spark | 18.34 / 12.89 | 259 / 861 | 943 / 2,324 | 3,758 / 2,574 | 1,110 / 2,569 | 1,338 / 2,549 | 1,980 / 2,467 |
| Zookeeper | 18.86 / 10.75 | 247 / 617 | 891 / 2,599 | 4,358 / 2,900 | 708 / 1,838 | 1,399 / 2,805 | 2,082 / 2,734 |

### Against VictoriaLogs

Warm CPU ms of `ringlog-bench --suite`, Ringlog / VictoriaLogs, from one run of each at the same time:

| Workload | Substring | Regex | JSON field | Rare word |
| --- | --- | --- | --- | --- |
| `mixed` | 111 / 332 | 167 / 376 | 389 / 1,125 | 69 / 204 |
| `long` | 82 / 252 | 113 / 247 | 230 / 665 | 59 / 162 |
| `bulk` | 503 / 2,476 | 746 / 2,500 | 1,880 / 4,768 | 261 / 37 |

## What failed

- **Tracing in assembly** took 37 ns a line against 42 ns, and was removed. A loop that only followed the choices still
  took 32 ns: it is bound by one dependent load for each step. Fewer steps helped, not fewer instructions.
- **Always searching the IDs** kept 79 of 1,000 lines in error for `"status":500`, since one byte of `500` occurs in
  many IDs. They are now searched only if that removes an edge.
- **Huffman tables of at most 8 bits** changed neither time nor size.

## Choice, and what remains

Split stays the final form. It is 1.1 to 2.6 times smaller, and rejects a block faster than zstd on all data above. The
price is on short, repetitive lines such as Loghub's: a block that has a match is read 1.3 to 4 times slower than with
zstd. A block still stays plain if splitting saves less than 5%.

Not built: rejecting a block by the values of its number columns. A search for an address or a decimal ID therefore
traces every block, at 1.2 to 1.9 GB/s on the generated data. Negated filters, and clauses after the first, are tested
only on expanded lines.
