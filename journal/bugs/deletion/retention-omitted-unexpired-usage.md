# After a delete request, lines that a retention hid were never billed

**Found by** an independent tester (a model), on billing. One unrelated request, an import and a shorter retention left 100 of 1,000,100 bytes.

**Cause.** A publication applied the current retentions up to the end of all removals, which the request had raised to about the present.

**Fix.** A publication ignores the retentions while the manifest records no expiry, known or unknown. It costs nothing.

**Remains.** After a tenant's first expiry the omission still occurs, and the row is `stale`. The recorded cutoff is no safe bound, since a
paused pass can lower it. The root would need a separate end for expiries; that was not tried.

**Test.** `TestLinesThatARetentionHidesBeforeTheFirstExpiryCount`. `TestLinesThatARetentionHidesBeyondTheLastExpiryCount` is expected to fail.
