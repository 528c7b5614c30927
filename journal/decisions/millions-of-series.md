# Aggregations over millions of series

**Problem.** The top users, the distinct users and the slowest traces got 400 above 100,000 series, because the coordinator held every
series of the operand. Below that, each distinct value cost 7 µs.

| Option | Result |
| --- | --- |
| Sketches | Not built: only `approx_topk` may be approximate |
| A shuffle of the groups between workers | Not built: one scan, but workers would call each other and keep state between tasks |
| Passes over hash ranges of the series | Chosen. Exact for every vector aggregation, and no new message |

A query first runs with one scan, in which an operand may have as many series as fit in about 6% of the memory. After a limit error, it
takes 1/64 of the hash space, and sizes each later pass from the previous one.

An earlier implementation took 44 to 51 s for 5 million users with one vector for each pass, and 25 s with vectors of 256 series. The
repeated scans had been expected to dominate, but maps and sorts on the coordinator did. Three further changes, measured together:

- A series is one allocation of two cache lines, in a table with linear probing.
- A partial is encoded without CBOR.
- `topk` compares a series with the last selected one before it decodes any label, and `count` decodes none.

| | Before | After |
| --- | --- | --- |
| `BenchmarkWideQuery`, top 10 of 60,000 distinct IDs, ns per line, three alternating runs | 7,099–8,948 | 1,341–1,376 |
| `BenchmarkFiveMillionUsers`, three nodes of 4 GiB on four shared cores, single runs | Status 400 | 8.9–12.6 s; 690–980 MiB of live heap on all nodes together |

**What is left.** The cost is the number of passes times that of a scan, so small nodes or long scans can still time out; the shuffle would
fix that. Each pass has its own snapshot, as each leaf has. Rows are grouped by dictionary code within a block, but blocks share no dictionary,
so each distinct value of a block costs one look-up. A reducer with many groups needs more memory for each step than a vector does, so
outside passes only an aggregation with one group uses it.
