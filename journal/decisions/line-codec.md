# The line codec: a tree of shapes, lists, dictionaries and typed leaves

## Problem

An incident search covers up to 26 GB of 1.5 KB lines, and has to cover 25 GB per CPU-second, also when it counts a text
that is in 1% of the lines. The version-1 codec (`split`) searched such lines at about 1 GB/s, had no access to fields,
and needed 1,900 lines and assembly without bounds checks. At 60 GB/s a block of 8 MiB has 140 µs: enough to decompress
100 KB, or to take a few steps for each row, but not one for each of its 700,000 values.

## Options

1. **zstd** on whole lines.
2. **A token graph** (`experiments/tokengraph`, the prototype). Each token stores the sequence of its successors. It is
   compact, but the row of a value is known only after walking all earlier tokens, so a block with one match costs a full
   decode. Its search knows only plain words and whole IDs.
3. **A tree** (`internal/block/shred`, chosen). A row has one shape index. Arrays, SQL and stack traces are single values
   of that shape, and are split again below it. Values are ordered by shape, so the index of any value is one addition.
   One shift-and automaton, run first on summaries and then on rows, finds any literal exactly.

All times are from a shared 2.6 GHz Zen 5 machine with a load average of about 50 on 32 cores, where runs differ by up
to 2x; compare within a row. Cells: ratio / encoding MB/s / decoding MB/s / absent word GB/s, from
`go run ./experiments/linecodecs -kib 8192`. The presets are medians of three runs, and the last three rows geometric means of one.

| Lines | zstd | Token graph | Tree |
| --- | --- | --- | --- |
| `varied-long`, JSON | 3.3 / 205 / 862 / 0.5 | 5.8 / 107 / 215 / 6.6 | 6.2 / 131 / 363 / 94 |
| `varied-long`, logfmt | 3.2 / 181 / 664 / 0.7 | 5.0 / 56 / 210 / 2.1 | 7.1 / 84 / 238 / 92 |
| `varied-long`, Java | 3.8 / 176 / 721 / 0.7 | 9.0 / 181 / 374 / 14 | 9.3 / 159 / 394 / 62 |
| `varied-long`, access | 2.9 / 176 / 720 / 0.6 | 5.6 / 87 / 275 / 7.5 | 5.4 / 106 / 217 / 79 |
| `varied-bulk`, JSON | 3.9 / 296 / 1,026 / 1.1 | 7.5 / 212 / 419 / 7.7 | 7.4 / 112 / 265 / 84 |
| `wide`, JSON | 3.9 / 186 / 686 / 0.7 | 8.2 / 167 / 330 / 9.1 | 8.5 / 124 / 327 / 65 |
| The prototype's generator, 10 kinds, 4 MiB | 4.9 / 248 / 676 / 0.8 | 11.9 / 229 / 409 / 61 | 11.5 / 169 / 481 / 191 |
| Loghub, 8 files of 0.2 to 0.6 MB | 11.4 / 359 / 1,183 / 1.3 | 21.4 / 161 / 304 / 15 | 19.8 / 112 / 348 / 8.9 |
| 9 irregular kinds (below) | 3.0 / 180 / 536 / 0.5 | 4.0 / 76 / 309 / 5.2 | 5.0 / 90 / 368 / 78 |

The tree is slower to encode on short lines and a little larger on some. It was chosen because only it can count matches
without decoding the block.

`Open` and `Filter` on 8 MiB of `varied-long` in memory, as the range over four formats and two runs (fastest of 25 each):

| Text | GB/s | KB of sections read |
| --- | --- | --- |
| Absent phrase or `key=value` | 55 to 206 | 10 to 16 |
| Absent word or order ID | 60 to 128 | 14 to 57; 397 if a list has random tokens |
| Absent trace ID or UUID | 43 to 173 | 69 to 138 |
| Phrase in 1% of the lines | 28 to 97 | 25 to 35 |
| Word in 1% of the lines | 20 to 78 | 26 to 55; 411 with random tokens |
| IP address | 12 to 50 | 57 to 1,089 |
| **A bare number** of 8 or 5 digits | **4 to 10; 1 to 4** | Nearly all |

A bare number can lie in any number or ID, so all are decoded. Only an index would avoid that. About 50 µs of a search is
fixed for each block, which is why blocks have 8 MiB. Rebuilding one row of 4 MiB takes 0.25 to 1.1 ms, and 1% of the
rows 1.5 to 2.3 ms: the integers of each node that a row uses are decoded whole.

## What each change gained

| Change | Gain by itself |
| --- | --- |
| Candidates from the leaves up, before the walk from the root | 1% phrase: 1.3x on long lines, 2.3x on bulk |
| Cheap leaves before costly ones | An absent trace ID no longer reads the numbers of lists (348 KB of a 4 MiB Java block before, 121 KB of 8 MiB after) |
| Parts of IDs compared as bytes | 16 hexadecimal digits on bulk: 17 to 70 GB/s |
| Copying a field's values together before encoding it | Encoding 1.27x |
| Word boundaries from one bitmap window | Encoding 1.07x |
| A list if its items have shorter shapes than its values; one child for all stack traces | Java: ratio 7.9 to 8.9 |
| Text instead of a tree where that is smaller, up to 128 KiB | At 16 KiB, the worst case went from 0.78 to 0.97 of zstd's ratio |

Against zstd with a column of lengths, over 39 inputs, the ratio is 1.09, 1.37 and 1.69 times as high at 16, 64 and 256 KiB.
The worst cases are 0.97, 0.99 and 0.93 (base64).

The first version did well on both generators and badly on nine kinds of lines that were then written to differ from them.
These rules came from that set, so it no longer counts as untuned:

| Lines | Before | Rule | After |
| --- | --- | --- | --- |
| Random keys, or random nesting | One zstd text: ratio 2.4 to 2.7, trace search 1 GB/s | Keep a shape for the first fields | 4.1 to 4.4, over 130 GB/s |
| Prose, lower-case SQL | zstd: 2.5 | A list of words, if that is smaller | 3.5 to 3.8 |
| Up to 350 words | 350 children, 9 GB/s | Limit the bytes of shapes | Over 300 GB/s |
| Stack frames with random line numbers | 10.3: each word paid for the frame | Join words that repeat together | 19.3 |
| Base64 | Trace search 1 GB/s | Store the longest hexadecimal run | Over 1,000 GB/s |

Still at 1 to 2 GB/s: a word in base64, a phrase whose words all occur in prose, and a phrase in randomly nested JSON.

## What failed

The goals for encoding, 250 MB/s on long lines and 400 on bulk, are missed: it runs at 0.4 to 0.9 times the speed of zstd's
fastest level. Cachegrind counts about 80 instructions a byte, in a dozen passes of which none has over 12%.
Gains below are from old and new binaries that share one core at the same time, which repeats within 2%.

| Attempt | Result |
| --- | --- |
| Predicting an item's shape with a decision tree, instead of splitting and hashing it | 4%, for 90 lines |
| 16-byte dictionary keys, sparser tables, branch-free word classes | None |
| Comparing shapes as strings, fewer bitmaps, loops without calls | 5% fewer instructions, 2% less time |
| No bounds checks (`-gcflags=-B`), as an upper bound for `unsafe` | 6% |
| Profile-guided optimization | 3% |
| Decoding each child whole before assembling the lines | At most 3%, for a second path and a copy of the block |
| Joining all runs of three words, without checking that they repeat | Encoding up to 27% slower |
