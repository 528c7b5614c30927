# A benchmark that does not flatter

## Problem

A review reproduced that `ringlog-bench` at `5dcd682` overstated results. With `/metrics` failing on two of three nodes it
printed 60,852 lines per CPU-second instead of 26,667. With every search failing it printed a p99 of 0 ms and exited with 0.
Its two incident searches read 1 to 11% of their range. Its cost used a one-pass compaction that production never runs. Its long
lines compress 8.2 to 8.5 times with zstd. [The old figures](../measurements/performance-on-regular-lines.md) are kept for reference.

## The generator

`varied` was written from the requirements, without reading the codecs. Each of 40 services has 27 statements, each with its own
fields and a list of varying length. Long lines compress 3.1 to 4.9 times with zstd, by format, and pushes 1.9 times with snappy.
Templates are compiled once, and one core encodes 100 MB/s of long lines and 70 MB/s of short ones.

Every line keeps a 16-digit request ID, from which the checker recovers its push. A first version also generated the query
parameter `request_id=`, which the test of line properties caught.

## Checking 117 million lines without storing them

| Option | Result |
| --- | --- |
| Visit every line in the range for each answer | 58 million lines for each of six searches a second. Not built. |
| Each generator checks its own lines, and histograms also group by `cluster` | The earlier design. It changes the query, and checks only one generator's part of each answer. |
| Generator 0 copies the others' acknowledgements, and keeps counts by service, event and 100 ms | Chosen. |

A histogram's upper bound is a sum of those counts. Its lower bound subtracts the few pushes that were not acknowledged when the
search began. Order and trace IDs are functions of the push, so other pushes are rejected without visiting their lines. After 20
minutes of the full burst, choosing a search and checking an empty answer took 9 to 24 ms, and 168 ms for the common text, in
640 MB. The price is that another generator's lines may be missing unnoticed for about 100 ms after their acknowledgement.
Freshness probes, which each generator sends for its own pushes, cover that time.

## Background compaction

Lines are backdated by two days, the timers are shortened, and the run waits until uploads stop. A forced compaction follows and
is counted too, so work that the wait missed is still paid for. It took 0.1 to 1.2 CPU-seconds, against 42 to 65 for the background
stage, which is 46 to 66% of the total. The wait lasts 50 to 120 s, and its idle time and frequent passes count against Ringlog: on
40,000 lines the stage took 10 CPU-seconds. Short runs therefore understate Ringlog.
