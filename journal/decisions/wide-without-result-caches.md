# The wide suite without result caches

**Problem.** Cached aggregates answered the repetitions of the suite. It now sends `Cache-Control: no-cache`, with which workers read no
cached aggregate or match list, but still pay for filling them. Indexes, summaries, sketches and the disk cache stay in use: they do not
depend on the searched value.

## Results

Warm CPU time of three nodes over that of VictoriaLogs, on 1.5 million compacted lines with `GOMAXPROCS=4`. The machine was shared, and each peer
ran once for each seed. The default seed has one run before and one after, which also differ by other commits. Seed 77 has two runs with
and two without these changes, all at once, three minutes after the peers. **All three targets are missed.**

| | Target | Default seed, before | After | Seed 77, before | After |
| --- | --- | --- | --- | --- | --- |
| Geometric mean of 33 queries | 0.12 | 0.23 | 0.16 | 0.26–0.27 | 0.20 |
| The 12 queries on JSON lines, over the parsing peer | 0.5 | 0.90 | 0.61 | 0.96–0.99 | 0.78–0.81 |
| Worst query, over the cheaper peer | 2 | 4.7 | 2.2 | 3.7–3.9 | 3.3–3.8 |

CPU milliseconds with seed 77. Each row has all changes.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| Fewer tasks for columns and labels, whose stacks grow once | Absent word | 7.2–8.1 | 4.4–4.7 |
| | Numeric filter on JSON | 31–35 | 23–25 |
| A Bloom filter of one label's values for each block, built in memory after 2 to 5 searches | UUID as a field | 25–26 | 13 |
| | Trace ID in metadata | 12–13 | 9–10 |
| `pattern` rebuilds only the pieces up to its capture, and fills a column | Count by a capture | 177–181 | 54–55 |
| | `unwrap` of a capture | 195–206 | 90–91 |

Two changes gained nothing measurable, and were dropped: fewer tasks for a log search by an ID, and a vector search for terminators in short pieces.

## What is left

- The worst queries are the counts by `pod` and by service, at 6 to 11 ms. In the first, two thirds of that lie outside the tasks: messages, the listing and scheduling.
- The profile of a field query is flat: the directory takes 15%, binding its shapes 12 to 15%, and decoding the shape of each row 6%.
- Only a block whose frames are all in the disk cache gets a sketch. Searches alone do not fetch all frames.
- `regexp` still rebuilds every line.
- With seed 77, a build from before rounds of records for tenants with many services (5630fe68) had a mean of 0.22 without these changes. It ran at another
  time, so the load of the machine may explain the difference from 0.26, or the new layout may cost searches a fifth more.
