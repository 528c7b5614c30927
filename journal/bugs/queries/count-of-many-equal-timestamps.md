# Metric queries got 503 for a stream with very many entries of one timestamp

**Found by** an independent tester (a model), who adapted public bug reports.

**How it showed.** `count_over_time` over 1,200,000 lines with one timestamp got 503 until they were flushed or compacted.

**Cause.** Entries that share a fingerprint are compared by their digests, in cells of bounded size. A cell with one key and one
timestamp could not be halved, so its limit was lifted, and the digests exceeded the memory of a task.

**Fix.** Such a cell is halved by a hash of the entry, which all its copies share.

**Test.** `TestCountOfManyResentEntriesWithOneTimestamp`.

**Cost.** Each shard reads the lines of the timestamp again. The request of a metric task has a new field.
