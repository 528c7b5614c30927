# A count of resent lines times out if their stream has long labels (open)

**Found by** an independent tester (a model), on the fixes for resent lines.

**How it shows.** One push of 400,000 short lines with distinct timestamps and 40 KB of labels was sent twice, with a flush after each.
`sum(count_over_time(...))` got 504 after over 120 CPU seconds, on nodes of 256 MiB and of 1 GiB (one run each, sharing 4 CPUs).
With short labels it took 6 CPU seconds. The cost is linear, about 0.4 ms for each line.

**Cause.** `describeRow` in `internal/query/metrics` copies the whole stream key, and hashes it twice, for each row that may have a copy.
It had 78% of a CPU profile.

**Suggested fix,** from the tester and not tried, for lack of time. Compute the key's SHA-256 and `HashKey` once for each span, and append
that digest instead of the key.

**Test.** `TestCountOfResentLinesDoesNotCopyTheLabelsForEachLine` in `internal/query` is expected to fail. It counts the allocated bytes, so it
shows the copying but not the hashing.
