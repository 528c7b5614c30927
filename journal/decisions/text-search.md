# Searching lines

Figures are single runs on one core of a shared, overloaded AMD EPYC, from `go test -bench . ./internal/textsearch` (a block of
512 KiB of JSON lines, in cache) and `go test -bench Query/regexp ./internal/logql`.

## Problem

A scan should be limited by decompression, at 1 GB/s a core or more. `bytes.Contains` on each line reached 2 GB/s, which would
take a third of the time, and `regexp` reached 0.03 GB/s on `(?i)` expressions.

## Rare byte pair over the whole block

AVX2 code compares two rare bytes of the text at 64 positions in each iteration, and Go code verifies the candidates. Setting bit
0x20 before the comparison ignores ASCII case at no cost.

| Filter | Standard library for each line, GB/s | Block filter, GB/s |
| --- | --- | --- |
| `timeout`, absent | 2.0 | 34.8 |
| 16 hex digits, absent, among trace IDs | 2.8 | 22.9 |
| `(?i)timeout` | 0.034 | 29.9 |
| `(?i)error\|exception` | 0.029 | 20.5 |
| `completed`, in every line | 8.6 | 5.8 |

The last row is the price: when every line matches, the filter is slower than a plain search, and the pipeline then tests the
line again. The second test stays, so that the block filter is optional and only has to avoid false negatives. Each alternative
is one more pass; a multi-pattern search would pay from about ten alternatives, and was not built.

## Required literals

Each expression is reduced to clauses of the form "contains one of these strings". Three cases would otherwise give wrong answers:

- `(?i)k` also matches U+212A, and `(?i)s` U+017F. Cutting literals at these letters would leave `di` of `disk`. Instead the two
  characters are extra alternatives, and a line that holds one goes to the real matcher.
- `\x{FFFD}` matches every invalid byte, so it is never part of a literal.
- One alternative without a literal removes the whole clause.

If the expression is nothing but its literals, such as `(?i).*error.*`, finding one decides the line.

## A DFA for the rest

Lines that literals cannot decide went to `regexp`, which has no DFA. The expression is now determinized once, on first use, over
classes of equivalent characters.

| Expression | `regexp`, ns a line | DFA |
| --- | --- | --- |
| `\d{3}-\d{4}`, whose only literal is in every line | 9,131 | 860 to 964 |
| `status.:5\d\d` | 174 | 119 to 142 |

A lazily built DFA handles larger expressions, but needs a cache for each goroutine and an eviction policy. The eager one is
immutable and shared; past 16,384 transitions it gives up, and `regexp` runs instead. At 0.35 GB/s it is bound by one dependent
load for each byte. Running several lines at once would hide that latency, and was not tried.
