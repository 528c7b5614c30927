# The release `5dcd682` against `9e84515`

## Problem

Earlier figures were single runs on a saturated machine, and could not show whether ingestion had become more expensive.

## Method

Both servers were driven by the `ringlog-bench` of `9e84515`, with the flags and the machine of
[docs/performance.md](../../docs/performance.md) and a new seed. For the old server, the driver was built without the argument
`--local-cluster`. That server also lacks `--compaction-interval`, so both ran with `--background-compaction=false`. The versions
alternated three times, with `mixed` and `varied-mixed` side by side. On `wide` they ran at the same time, three times. No answer was wrong.

## Results

| Median (range) | `5dcd682` | `9e84515` | Ratio |
| --- | --- | --- | --- |
| Lines per CPU-second, `varied-mixed` | 43,200 (39,300–44,100) | 35,200 (33,500–38,000) | 0.81 |
| Lines per CPU-second, `mixed` | 58,400 (53,200–59,600) | 42,300 (40,300–44,700) | 0.72 |
| Stored bytes per line, `varied-mixed` | 97.8 | 74.1 | 0.76 |
| Stored bytes per line, `mixed` | 53.6 | 51.7 | 0.96 |
| Stored bytes per line, `wide` | 92.2 | 72.2 (72.2–72.3) | 0.78 |
| Search CPU ms on `wide`, geometric mean, after the load | 1,364 (1,293–1,433) | 151 (146–163) | 0.11 |
| The same, compacted like the rows below | 1,134 (1,074–1,160) | 142 (137–147) | 0.13 |
| Trace ID in OTLP metadata | 2,014 (1,936–2,205) | 43 (41–50) | 0.02 |
| Numeric filter on a JSON field | 6,440 (6,400–6,900) | 178 (172–197) | 0.03 |
| `ringlog query` of all logfmt lines | 49,103 (45,672–50,551) | 12,826 (12,666–14,137) | 0.26 |
| Count by a `pattern` capture | 965 (869–991) | 1,023 (1,020–1,173) | 1.06 |
| `unwrap` of a `pattern` capture | 954 (921–964) | 1,212 (1,140–1,247) | 1.27 |
| Count by a `regexp` capture | 1,382 (1,350–1,418) | 1,825 (1,757–1,935) | 1.32 |
| `unpack` | 8,080 (7,840–8,730) | 10,830 (9,330–11,030) | 1.34 |

Ingestion regressed, and the ranges do not overlap. On `mixed`, the median load stage went from 37.9 to 45.2 CPU-seconds, the flush
from 0.8 to 2.1, and compaction from 12.7 to 23.6. On `varied-mixed` they went from 42.9 to 51.3, 0.8 to 3.0, and 25.7 to 29.9. These
runs were not profiled. The last four rows are the only compacted queries that became slower. After the load, the newest lines by a
JSON field also did, from 130 to 347 ms.

## What failed

VictoriaLogs was measured first, on other virtual machines, on the guess that its figures do not depend on when it runs. Their CPUs waited
for the host for 16 to 30% of the CPU time, against about 1% in the runs above. Its suite takes 4 to 5 minutes, and our timeout
stopped three of its eight runs. Measure a peer alternately, on the same machine.

Its ingestion was measured again at a wait of 1%, in a series of three runs, and the docs have those figures. The contended runs had
given 9,900, 4,600 and 21,400 lines per CPU-second on `varied-mixed`, `varied-long` and `varied-bulk`, which overstated Ringlog's
ratios as 2.5, 2.2 and 2.6. One run of Ringlog in that series gave 26,200, 10,300 and 70,300. The peer's suite was not repeated.

## Conditions of the published figures

For `9e84515`, up to five benchmarks ran side by side on different ports, and used 10 to 14 cores on average. During the search runs of
VictoriaLogs, the virtual CPUs waited for their host for 22 to 30% of the CPU time, against about 1% in all other runs. Its third
unparsed run was stopped before its last two queries.

Of the two incident runs, `dc8524c` and `14e2462`: in the first run a node of the shard lost power at minute 16; until minute 15, other tenants' searches met
their target. That run used 13 to 16 cores, or 6,800 lines per CPU-second with searches and without compaction.

A search costs more as its 15-minute range fills. On one core, the median also jumped from 0.5 s to over 3 s in the sixth minute,
for a cause that is not known. Searches then time out instead of being refused early.
