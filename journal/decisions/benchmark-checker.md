# The workload generator and the history checker

## Problem

Ten minutes of the 1/100 load are 24 million lines and 36 GB. Every answer during and after the load must be checked
exactly, including "the newest 1,000" and counts that race with pushes in flight, on a load machine with one core. The
data must also compress like real logs, or the storage figures mean nothing.

## The record

| Option | Size for 24M lines | Verdict |
| --- | --- | --- |
| Keep the lines | 36 GB | Not built. |
| Keep a hash, time and stream for each line | About 600 MB (computed) | Not built: a filter cannot be evaluated on a hash, and a missing line cannot be shown. |
| Make each line a function of (seed, generator, push, index), and keep each push's tenant, time and outcome | About 30 MB (computed) | Chosen. |

A returned line names itself: its `request_id` is a bijective scramble of its coordinates, so it has the entropy of a
real ID and needs no lookup table. The stream, level, status and message of a line come from three hash values, so the
checker evaluates filters without generating text. A test compares those properties with the text.

"Acknowledged before the search began" uses a counter of acknowledgements, not a clock. A push whose every attempt got
429 must never appear; a push with any other failed attempt may.

Wrong guess: computing a line's properties would take about 10 ns. The expected level histogram took 71 ns a line, or
271 ms for the largest tenant after ten minutes, and a tenfold burst would have made it take a load machine's only core.
Counting each push's levels once, when it is sent, brought it to 4 ms (`BenchmarkComputeBounds`).

With several generators, giving each its own tenants was rejected: the largest tenant of the production load sends
about 550 MB/s, more than one generator makes. Each has its own value of the `cluster` label instead. Incident searches
still cover all generators' lines; counts are grouped by `cluster` too, so that each generator can check its share.

## Entropy

The target was the ratio of stored to raw bytes that VictoriaLogs v1.52.2 had on the reference workloads.

| Workload | Target | First generator | Final |
| --- | --- | --- | --- |
| `bulk` | 0.26 | 0.258 | Unchanged |
| `mixed` | 0.48 | 0.521 | Unchanged |
| `long` | 0.33 | 0.551 | 0.366 |

The first generator lengthened a line with more IDs, addresses and numbers, which made long lines less compressible
than short ones. Real long lines are mostly stack traces and statements. One stack trace per cycle of fields gave 0.406,
and two longer ones 0.366.

A pure Zipf distribution over streams leaves many of them without a line in a run, so half of the lines are uniform.
The field that crosses a line's target length is kept with a probability that makes the mean length exact. Without
that, a tenant at "ten times its baseline" would really send more, and be refused.

Generating, encoding and compressing a push runs at 157 (`mixed`), 184 (`bulk`) and 280 (`long`) MB/s on one core of a
busy machine (`BenchmarkEncodePush`). Snappy is about 40% of that. The aim of several hundred MB/s is missed for short
lines.

## CPU time of verification

Checking the data before the flush takes server CPU that must not count, but background flushes during that check
would then not count either. The run therefore waits until the servers are idle before each verification, and prints the
excluded CPU time. `--verify-each-stage=false` leaves no such gap.

## Paging in the client

The usual method repeats a query from the last timestamp and removes the overlap by content, which drops repeated
lines and never advances when more than a page has one timestamp. The client instead discards the entries with a full
page's last timestamp and asks again from there, so it compares nothing. Only when a whole page has one timestamp does
it use the server's `skip` parameter. Using `skip` for every page would be simpler, but a concurrent push would shift
the pages.
