# After a delete request, lines that a retention hid were never billed

**Found by** an independent tester (a model), on billing. One unrelated request, an import and a shorter retention left 100 of 1,000,100 bytes.

**Cause.** A publication applied the current retentions up to the end of all removals, which the request had raised to about the present.

**Fix.** The root has its own record of the expired ranges, which no commit lowers. A publication applies the current retentions only where that
record is incomplete.

**Remains.** That is the time before the rebuild of a damaged manifest, and before the finalization if a line had expired by then. The lost root
was the only record of the cutoffs, and format 4 keeps just the last one, which a paused pass can lower. A hidden line of that time may thus be a
copy. It is omitted, and its row is `stale`.

**Test.** `TestLinesThatARetentionHidesBeforeTheFirstExpiryCount` and `TestLinesThatARetentionHidesBeyondTheLastExpiryCount`.
