# A count of resent lines timed out if their stream had long labels

**Found by** an independent tester (a model), on the fixes for resent lines.

**How it showed.** One push of 400,000 short lines with distinct timestamps and 40 KB of labels was sent twice, with a flush after each.
`sum(count_over_time(...))` got 504 after over 120 CPU seconds, on nodes of 256 MiB and of 1 GiB (one run each, sharing 4 CPUs).
With short labels it took 6 CPU seconds. The cost was linear, about 0.4 ms for each line.

**Cause.** `describeRow` in `internal/query/metrics` copied the whole stream key, and hashed it twice, for each row that may have a copy.
It had 78% of a CPU profile.

**Fix.** It hashes each key once for each block, and the digest of an entry covers that hash. The count now takes 4 s and 11 CPU seconds (one run).

**Test.** `TestCountOfResentLinesDoesNotCopyTheLabelsForEachLine`. It counts the allocated bytes, so it shows the copying but not the hashing.

**Cost.** The digests that metric tasks exchange have other values. They are never stored.
