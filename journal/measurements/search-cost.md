# The cost of searches over stored data

**Problem.** After decoding ([line-splitting.md](../decisions/line-splitting.md)), what remains of a search is planning, heads, reads
and the pipeline. Figures are the CPU time of three nodes and the object store, over the largest tenant of `mixed`
(176 MB) or over `bulk` (1.1 GB), compacted and warm. The machine was shared (load average 20 to 100 on 32 cores), and
unless a row says otherwise it has one run of a few seconds, so differences under 30% are noise.

| Change, measured by itself | Query | Before | After |
| --- | --- | --- | --- |
| Count columns of heads, without entries or a merge | Count by label, `mixed` and `bulk` | 111 and 110 ms, at an earlier commit | 50 and 30 ms; the second may include timeline hits |
| Count a block of one stream from the index | Count by label, `bulk`, first query | 470 ms | 60 ms (15 ms warm) |
| Timelines share the block cache's budget, instead of reserving a part | Substring, `bulk` | 48 MB read by each query | 0 to 0.2 MB |
| Skip unneeded JSON members in one loop | `sum by (status)` over `json`, ns a line, best of 3 alternating runs | 399 | 307 |
| Find the end of a logfmt word 8 bytes at a time | `logfmt \| status >= 500`, the same | 232 | 217, within noise |
| Sort series by an order-preserving key, and slice labels from it | `topk` over 36,000 raw streams | 1,945 ms | 1,058 ms |
| Preview unfiltered log scans from heads | Newest 1,000, `mixed`, two pairs of runs | 226 and 229 ms | 213 and 220 ms, within noise |
| Read heads first if a block probably has no entry in range | 3 of 2,000 entries in blocks that span the whole 20 MB object | Not measured | 0.8 MB read |

The preview gains little there because every block holds one of the newest lines, and a split block is traced in full for
one row. It was kept since it reads no body that the second pass will not need.

## Cores against CPU time

With two cells a worker, a search used 4 of 32 cores. Cells of 8 MiB cut the latency of the regular expression on `mixed`
from 31 to 17 ms in one pair of runs (and not at all in another), but raised its CPU time from 153 to 188 ms. The likely
cause is that each thread has its own cold decoder buffers. Cells of 16 MiB gave 26 and 151 ms, and are the choice. Nearly
full blocks now end between streams, so that a cut by key does not scan a block twice; that added 0.6% to stored bytes.

## Failures

- **The value of `| json | status="500"` as a block filter.** It should have spared the expansion of split lines. But a
  short number can occur in almost any row, and testing the candidates cost as much as expanding them: 1,800 ms before and
  2,300 ms after on `bulk`. It was kept for selective values such as IDs, which was not measured.
- **Pooled buffers for coalesced reads.** A search after a restart takes 3 to 5 times the CPU of a warm one, mostly in page
  faults (42,000 a node on `bulk`). Reusing the read buffers left both unchanged in three alternating runs, because the
  reads of a cold query are all in flight at once. Caching slices of the read buffer would avoid a copy, but one entry
  could then keep 2 MiB alive.

## Operators

CPU ms over `mixed`, before the change to `topk`. They were timed on this one input size only.

| Query | CPU ms |
| --- | --- |
| Count by level, with a level filter, or with a regular expression on `pod` | 29 to 40 |
| Count of `\|~ "(?i)error"` | 129 |
| `bytes_over_time`; count of `!= "reset"` | 254; 275 |
| Newest 1,000 with `detected_level="error"`; with `json \| status >= 500` | 309; 542 |
| `topk` of `sum by (pod)` | 333 |
| `regexp` parser; `sum by` over `json`; quantile over `logfmt` | 381; 448; 481 |
| `topk` or `count` over raw streams | 1,800 |

The last row still holds one series for each stream and level, so it is refused above 100,000 series. `bytes_over_time`
decodes lines although the head has their lengths.
