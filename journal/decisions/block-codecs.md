# Which codec compresses records and objects

**Problem.** A line is compressed in a record, again in a level-0 object, and again for storage, and every search
decompresses it. The starting plan was regular MinLZ for records and zstd fastest for all objects. With that plan a
scan ran at 0.7 to 1.1 GB/s, and compression was the largest item in the profiles of encoding a record (63%) and of a
flush (33%).

**Method.** One core of a shared 32-core AMD EPYC (Zen 5) virtual machine. Sizes are exact. Speeds are the best of 3
runs; other jobs were running, and differences under 30% are noise.

## Options

The codecs alone, on 8 MiB of the `mixed` lines of `ringlog-bench` and on 8 Loghub files of 2,000 lines (load average 5).
Each cell is ratio / encode MB/s / decode MB/s.

| Codec | `mixed`, 40 KiB | `mixed`, 256 KiB | `mixed`, 1 MiB | Loghub, 256 KiB |
| --- | --- | --- | --- | --- |
| MinLZ Fastest | 2.58 / 416 / 1,379 | 2.82 / 563 / 1,450 | 2.91 / 533 / 1,439 | 6.84 / 949 / 2,046 |
| **MinLZ SuperFastSIMD** | 3.71 / 534 / 2,396 | 4.20 / 596 / 3,752 | 4.27 / 660 / 4,270 | 9.44 / 889 / 4,447 |
| MinLZ FastestSIMD | 3.89 / 424 / 2,317 | 4.37 / 517 / 3,751 | 4.42 / 501 / 3,709 | 9.59 / 814 / 4,116 |
| **zstd fastest** | 4.08 / 209 / 902 | 4.49 / 202 / 1,033 | 4.54 / 240 / 1,078 | 10.75 / 436 / 1,499 |
| zstd default | 4.11 / 149 / 900 | 4.48 / 143 / 1,087 | 4.52 / 147 / 1,101 | 10.42 / 372 / 1,579 |
| zstd better | 4.25 / 63 / 919 | 4.77 / 75 / 1,206 | 4.89 / 94 / 1,144 | 11.42 / 148 / 1,785 |

MinLZ's SIMD blocks were not in the initial survey. They add Huffman coding, which is what random hexadecimal IDs need,
and still decode faster than regular blocks. The decode figures use AVX-512; other CPUs were not measured.

SIMD blocks carry tables, so small inputs use regular blocks. `BenchmarkAppendRecord`, record bytes per 334-byte line:

| SIMD blocks from | 7 lines a push | 120 lines | 2,500 lines |
| --- | --- | --- | --- |
| Never | 261 (1,270 ns) | 149 | 104 |
| 16 KiB | 261 | 116 | 68 |
| **6 KiB** | 261 (1,080 ns) | 108 | 68 |
| 1 KiB | 251 (1,890 ns) | 108 | 68 |

## Choice

- `CodecMinLZ` (SuperFastSIMD) for records and for objects that will be rewritten. It alone removed 28 to 35% of the
  bytes that are replicated and written to three WALs (none for 7-line pushes), and a scan of such an object
  runs at 1.6 to 3.1 GB/s.
- `CodecSplit` for the final form; see [line-splitting.md](line-splitting.md). It falls back to zstd fastest.
- **Dropped: zstd better as the dense codec.** It took 7.3 to 10.2 µs a line in a compaction, to save 4 to 5%.
  Splitting takes 1.8 to 3.3 µs, and saves 33 to 39%.
- **Wrong guess:** that zstd default is denser than zstd fastest. On logs it is equal or worse.

`go run ./experiments/codecs [-block-bytes N] [FILE...]` compares the three codecs on whole objects.
