# Push decoding

Every line passes through the decoder once, so its cost and its failure modes are those of the whole write path.
Figures are from `go test -bench . -cpu 1 ./internal/push` on a 32-core EPYC that other jobs loaded to about 15; the
same benchmark varied by a factor of 2 within a minute. Lines have about 280 bytes, and streams 8 labels.

| Push (streams × lines) | ns a line |
| --- | --- |
| Protobuf, 6 × 100 | 435 |
| The same with millisecond timestamps, so with the content hash | 475 |
| Protobuf, 500 × 1 | 843 to 1,319 |
| JSON, 6 × 100; with gzip | 656; 909 |
| OTLP protobuf; OTLP JSON | 755; 2,564 |

None of these allocates once the decoder's buffers have grown.

## Own readers

Generated protobuf code rejects invalid UTF-8, and `encoding/json` replaces it; real lines contain it. So there is one
field reader and one JSON scanner, and all four formats feed one builder. OTLP JSON is transcoded to protobuf by
descriptor. That is 3.4 times slower than OTLP protobuf, but the mapping to entries exists once.

Unescaping JSON in place would save a buffer. It was rejected because a push may be decoded twice: the first attempt
uses a size estimated from declared lengths, so that the decode queue can account for memory before decompressing, and
a second one runs with the full limit if the estimate was too low.

With one line a stream, labels cost more than lines. A single pass for plain ASCII labels gave 973 → 843, 1,523 → 1,319
and 1,943 → 1,296 ns a line in three alternating runs.

## The content hash includes rejected entries

Validity depends on the clock. If only valid entries were hashed, a push that is resent after one of its entries has
expired, or has stopped being too new, would get a new origin and duplicate all its other entries. The hash is taken
over sorted runs, so that an agent that rebuilds a batch from a map still resends the same push.

The node that receives the push fixes the arrival time, not the node that decodes it. Otherwise a hedged OTLP push
without timestamps would be stored twice.

## detected_level

Every level field name contains `eve` or `lvl`, so a vectorized search for `v` finds the candidates without parsing the
line. Level words are found by a shift-or automaton over their first three letters.

| Line | 300 B | 1,500 B |
| --- | --- | --- |
| JSON or logfmt, level near the start | 85 to 91 ns | 90 to 115 ns |
| JSON, level last | 335 ns | 1,495 ns |
| No level at all | 348 ns | 1,733 ns |

The aim of 100 ns holds only for the first row. Scanning just the first few hundred bytes would bound the others, but
loggers that sort their keys put `level` after long fields, and the histogram would be wrong. Whole lines are scanned.

## Bombs

The wrong guess was that limiting the decompressed size is enough. Small bodies within that limit still expand:

| Body | First version | Now | Change |
| --- | --- | --- | --- |
| gzip of 40 MiB of zeros | 10 ms | 12 ms | None |
| 10 million empty stream objects | 518 ms, 327 MB | 36 ms, 34 MB | A limit on their count |
| A 60 KB OTLP resource over 100,000 records | 65 ms, 245 MB | 13 ms, 54 MB | Replace the full buffer instead of letting `append` copy it |
| 1 million empty OTLP records | 128 ms, 278 MB | 115 ms, 92 MB | Grow the entries fourfold |

The last row misses the aim of 100 ms: it decodes 500,000 valid entries before it reaches the limit.

Each of the five fuzz targets ran for 10 minutes on one core (0.5 to 2.2 million inputs) without a finding.

## Short fields and attribute sorting

Fast paths for protobuf fields with a one-byte length, a table for the normalization of names and an integer sort of attributes come from `3a9f2a9`.
An OTLP record with ten attributes took 3.1, 2.3 and 2.3 µs before, and 1.2, 1.2 and 1.3 µs after (`BenchmarkDecode`, alternating, on a shared
machine). Loki protobuf did not gain: 0.50 to 0.66 µs a line before, and 0.54 to 0.79 after.

Entry identity depends on the decoded bytes. The old and the new decoder gave equal entries and errors for 100,000 random protobuf pushes with
colliding, nested and excess attributes, a third of them with one damaged byte.
