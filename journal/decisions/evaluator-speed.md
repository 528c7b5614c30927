# The cost of evaluating a query on columns

**Problem.** A `line_format` or `unpack` rebuilt and parsed every line, a p99 graph sorted and searched all samples, and a filter on one JSON field
parsed a hundred shapes of fifty pieces in each block. The choice was to do only what the query needs at each layer. A cache of parsed directories
would help only repeated queries, and a table from JSON paths to fields would store the rules of the parser.

All figures are from four cores of a shared machine.

## The evaluator

`BenchmarkWideQuery/shredded`, ns per line, ranges of three alternating runs. Each row is the query that a change addresses, but has all changes.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| Shapes reduced to the members that are read | `json_filter` | 195–226 | 60–74 |
| The operands of `or` tested one by one | `json_or` | 521–679 | 99–115 |
| A template runs for each distinct input | `json_template` | 3,779–5,092 | 77–93 |
| `unpack` runs on shapes | `json_unpack` | 6,390–6,767 | 75–85 |
| Quickselect, or a radix sort if windows overlap much | `json_quantile` | 446–493 | 123–146 |
| No timestamps for a block within one pane | `logfmt_levels` | 12–14 | 6–7 |
| Only lines with U+212A or U+017F are rebuilt for `(?i)` | `logfmt_any_case` | 64–80 | 32–37 |
| A match in one field accepts a row; no search for a clause such as `ms` | `json_regexp` | 333–403 | 171–201 |
| The same, where most candidates do not match: **slower** | `json_regexp_few` | 278–388 | 401–448 |
| A direct matcher for simple expressions | `access_regexp` | 1,272–1,368 | 709–908 |
| A vector search for terminators: within the noise | `access_pattern` | 671–784 | 603–719 |
| A parsed ID is tested in the prefilter, on its own field | `json_id` | 48–63 | 32–35 |

The last one also lowered the sequential fetches of a cold scan of 600,000 lines from 10 to 3. Its first version predicted the sections of a whole-line
search, and took 14 for IDs of 16 digits. It cannot skip heads, since only blocks with metadata list their label names elsewhere.

## Reads of the disk cache

Copying and verifying whole sections was over a third of a field query. Reads by page had gained nothing while each took a goroutine, an `open` and a copy, which
protect against a stalled disk. `preadv2` with `RWF_NOWAIT` on a kept descriptor cannot stall, so it needs none of those. A mapping would turn an I/O error into a signal.

Warm CPU ms of three nodes on the same compacted `wide` data, three alternating runs:

| Query | Before | After |
| --- | --- | --- |
| Numeric filter on a JSON field | 99–110 | 57–64 |
| Regular expression | 241–253 | 151–166 |
| Substring | 94–98 | 69–77 |
| `/series`, which also stopped decoding timestamps | 25–27 | 14–16 |
| Count by `pod`, by a search for the selector's value in summary keys | 14–15 | 11–13 |

On data that a later build had written, one run with and one without reads by page had equal means, and `/series` was 1.4 times slower with them. That data also takes 4 to 6% more
bytes, so its blocks are probably smaller. A minimum block size for reads by page is untested.

## What is left

- Decompressing and parsing the directory is a quarter of a field query or of a search for an ID, so the cost follows the number of blocks.
- `pattern` and `regexp` rebuild every line. Rebuilding only a prefix was not built: the first fields of an access log are the expensive ones.
- Records and level-0 blocks are parsed line by line, at about 3.5 µs for a wide JSON line.
- If the cache's disk stalls during a scan that mixes cached and uncached blocks, the frames already marked as local are fetched one by one.
