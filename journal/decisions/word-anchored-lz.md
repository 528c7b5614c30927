# A MinLZ encoder that looks for matches only at word boundaries

## Problem

On nine real machines at 500,000 lines/s, `minlz.Encode` took 16% of all CPU time, and its match finder alone 13%. Every line passes
through it for its record, and again for level 0. It ran at 2.3 to 2.7 ns a byte, or about 45 ns for each match. A greedy parser decides
at each byte whether a match starts there, and the answer depends on two cache misses and is unpredictable.

## Options

| Option | Result |
| --- | --- |
| `LevelSuperFastSIMD` | 1.1 to 1.3x, for 12 to 18% more bytes ([earlier](block-format-2.md)) |
| A format of our own | Not built. It needs a decoder as fast as MinLZ's, portable code for both directions, and a cluster version for records. |
| **Our own encoder for MinLZ's SIMD format** | No new format, and the library is the fallback on other processors. Its entropy coder is internal, so that is rewritten from the specification. |

Each pass of `internal/block/fastlz` handles 4 KiB without a data-dependent branch: list the anchors, exchange each with the hash table,
compare 64 bytes around it, keep the matches that advance the prefix maximum of the ends, and turn 16 matches at a time into operations.

A Go model chose the anchors. Estimated size over that of `LevelFastestSIMD`, with a table of 14 bits:

| Anchors | Bytes for each | bulk | long | mixed |
| --- | --- | --- | --- | --- |
| Starts of words | 7.1 | 1.004 | 1.041 | 1.017 |
| **Starts, and ends before two separators** | 5.2 | 0.980 | 1.004 | 0.984 |
| Starts and ends | 3.6 | 0.964 | 0.985 | 0.969 |

The last row was 20% slower in assembly. Hashes of 5 or 7 bytes cost 1 to 2% against 6, and a minimum match of 8 bytes 3 to 5%.
Removing the matches that their neighbors cover saves 2 to 4%. A table of 12 bits costs 2 to 6% against 16, and is no faster.
Counting a twelfth of the symbols costs 0.3%, and saves 6% of the time. Literal blocks of 12,000 bytes cost 1%.

## Result

Both encoders alternate on each block of lines, on a shared Zen 5 machine.

| Blocks | Speed | Size | Decoding time |
| --- | --- | --- | --- |
| `varied-long`, 180 KB | 2.1x | 1.024 | 0.92 |
| `test-scale`, 180 KB | 2.0x | 1.028 | 0.92 |
| Its hot streams, 60 KB | 1.8x | 1.003 | 1.03 |
| `varied-mixed`, 44 KB | 1.8x | 0.999 | 1.03 |
| `varied-bulk`, 180 KB | 1.6 to 1.9x | 0.974 | 0.86 |
| OTLP bodies, 8 KB; left to the library | 1.5x | 1.034 | 1.3 |

Eight Loghub files took 0.81 to 0.98 times the bytes with the first assembly version. They have long matches, on which the library is already fast.

**Final blocks keep the library's encoder.** At first the new one also compressed the lines of small final blocks, and that added 1.4 to 2.3%
to the stored bytes of short `varied-long` and `varied-mixed` runs.

No record is read back before it is acknowledged, so an encoder bug would lose data. The tests decode each block with the library, and
put the input against unreadable pages. One longer run did so for 67,092 random texts of 5 GB in all, without a difference.
