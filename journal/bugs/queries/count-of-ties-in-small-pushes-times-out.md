# A count of millions of resent ties from small pushes got 504

**Found by** an independent tester (a model), who tried the [earlier fix](count-of-resent-ties-timed-out.md).

**How it showed.** 3,500,000 lines of one stream and timestamp were sent twice, in pushes of 100 lines. On nodes of 256 MiB on a busy
machine, their count got 504 after 60 s. With 2,000,000 lines, or with pushes of 10,000, it succeeded. No count was wrong.

**Cause.** The coordinator compared a digest of each entry, and had memory for about 10,000 at once. Each such shard is a range of origins,
which are hashes, so it read nearly every block. The number of shards grew with the lines, so the work was quadratic.

**Fix.** A cell with one stream and timestamp compares whole attempts. Workers return one sum of digests for each attempt in each source.
If all attempts of a push have the same sum, one of them counts. Only the other pushes are compared entry by entry. The count now takes 3 s
and 4 CPU seconds, and 17 to 25 s in pushes of 250,000. A merge on one worker was considered instead, but it holds a block of
every object, and these lines were in 64.

**Test.** `TestWorkOfACountIsLinearInResentTies`, `TestCountComparesAPushWholeIfItsRecordsAlternateBetweenPartitions`, and
`TestMetricsCountEachTieOfDividedAndPartialAttemptsOnce` for the results.

**Cost.** Metric tasks have three new steps. Attempts are compared by sums of 128 bits of SHA-256, as in a merge.

**Still open.** A shard holds about 39,000 attempts on a node of 256 MiB, so the work is quadratic in the number of pushes on one timestamp.
It also is in the lines of a push of which one attempt is stored only in part, after a failure or while publishing removes its copies.
Finding copies with bounded memory takes either repeated passes
or temporary files, which queries do not have. No timeout was measured since the fix. `TestWorkOfACountIsLinearInResentPushesOfOneLine` is
expected to fail.
