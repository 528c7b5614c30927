# A resumed tail omitted a late retry among many equal timestamps

**Found by** the author of the tail's rules (a model), by reading, and shown by a test.

**Symptom.** As in [late-retry-in-a-round.md](../storage/late-retry-in-a-round.md), if one stream had over 4 MiB on the timestamp of the retried lines.

**Cause.** A merge takes such entries in batches, by arrival. It had written the failed attempt before it read the retry, so it dropped the retry's arrival.

**Fix.** Before the first of several batches, the merge notes which blocks hold each origin, also in the later objects of a sorted run. A batch is compared with
the later blocks too, and takes the last arrival of each copy. Blocks that are read again no longer count as processed lines, which `verify` gives as stored entries.

**Tests.** `TestMergeOfManyTiesKeepsTheLastArrival` and `TestTiesAreMergedInBoundedBatches`.

**Cost.** A merge decodes the heads of such blocks once more, and both copies of a resent push once more.
