# A merge that also expired lines billed a resend

**Found by** an independent tester (a model), on usage. `ingested_bytes` rose from 1,171,000 to 2,160,406 at a compaction.

**Cause.** The commit credited each duplicate with the mean size of all dropped entries, expired ones included.

**Fix.** The mean is gone. A merge that expires nothing subtracts all bytes that it drops. Any other measures its duplicates, like
[each removal](removed-resend-billed-twice.md).

**Cost.** Such a merge decodes its unchecked inputs once more.

**Test.** `TestMergeThatAlsoExpiresLinesCountsAResendOnce`, through the real compactor.
