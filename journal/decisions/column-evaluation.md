# Evaluating pipelines on columns

## Problem

On `wide`, a count by a JSON field took 5.9 CPU-seconds for a million lines, and a trace ID in metadata 3.1. The profiles showed
every line being rebuilt and parsed, and every metadata pair being expanded, to read one value. Four special cases each avoided
a part of that for one kind of query: a text guard before the parser, a second line filter for blocks without metadata, a copy of
the pipeline without its decided filters, and three `ReadsOnly…` tests.

All times below are CPU milliseconds of three nodes, on a machine at load averages of 50 to 90. They vary by a fifth between runs.

## Options

1. **A second, vectorized implementation of each stage.** Not built. Name sanitizing, duplicate keys, collisions and errors would
   exist twice, and would drift apart.
2. **Run the whole pipeline once for each distinct tuple of its inputs.** Not built. Two filters, or `unwrap` with `by`, have nearly
   as many tuples as rows.
3. **Run each ordinary stage once for each distinct value of its own inputs, and each ordinary parser once for each shape.** Chosen.
   Anything unusual defers the row to the row-by-row pipeline, so the only new rule is the test that a field cannot change how a
   parser splits its line (`pipeline/shape.go`).

## What each change gained

| Change | Query | Before | After |
| --- | --- | --- | --- |
| The predicate, together with format 2 | Count by a JSON field | 5,940 | 181 |
| | Count by a logfmt field | 1,300 | 97 |
| Numbers are read without text, and runs of one series are added at once | `unwrap` of metadata | 140 | 48 |
| The binding for `null` and `""` is computed only when one occurs | `status >= 500` in JSON | 156 | 123 |
| Shapes are keyed by interned pieces; a verdict is applied only if a class has it | The same | 123 | 102 |
| | `unwrap` of metadata | 48 | 36 |
| `pattern` stops at its last needed capture | Count by a capture | 1,167 | 894 |
| A pass over heads finds the last timestamp of a result without filters | Newest 1,000 JSON lines | 271 | 165 |
| That pass, entries in one buffer between nodes, and pages of 16 MiB; not measured apart | `ringlog query` of a million lines | 54,500 | 18,000 |
| A higher garbage collection target in `ringlog query` | Its client alone | 5,300 | 3,800 |

## Wrong guesses, and what is left

- A cache of parsed shapes was expected to make their cost vanish. It is still about a quarter of a field query, because each task
  has its own cache, and a value that is constant in a shape is part of its key.
- A field query costs per block, not per row. Reading, checksumming and opening a block of 50 fields takes more than VictoriaLogs
  needs in all, since it stores each field by itself.
- An export pages by time, and a block holds one service over a long time, so each of 21 pages decodes the columns of the same blocks
  again. Workers also return 1.5 times a page. One pass would need a streaming endpoint in stream order, and a sort in the client.
