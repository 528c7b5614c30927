# A rebuild after a longer retention billed expired lines again

**Found by** an independent tester (a model), on billing. A tenant object arrived late, after its lines had expired and the retention was lengthened. `admin rebuild`
listed it, and 2,000,100 bytes were billed for 1,000,100. That first needed a sample between the change and the rebuild. The
[measurement before a rebuild](rebuild-lost-backdated-usage.md) then always supplied one.

**Cause.** The growth across a rebuild began after all that the settings select. The deletion of an expiry ends before the oldest stored line, so after a longer retention
the settings may not select the expired lines.

**Fix.** The growth also begins after the expiries that the manifest records. On real processes, the bill was exact with and without the sample (one run each).

**Cost.** One more read of the manifest in the first measurement after a rebuild. The record does not distinguish lost objects from expired lines, so for a tenant with an expiry,
the growth also begins after its lost objects. That can omit lines, and the row is `stale`. A second tester (a model) lost one small object of the current day, so that the measurement before the rebuild
failed: 100 of 10,002,100 bytes were billed, where `b4d8a7ee` billed nearly all. The fix stays, since an overcharge is worse. A lead is to record the highest expired timestamp by itself.

**Remains.** The lines count again if the manifest has no record of their expiry; `docs/usage.md` lists those cases.

**Test.** `TestRebuildAfterALongerRetentionCountsNoExpiredLineAgain`. `TestRebuildCountsNoLineAgainWhoseExpiryIsNotRecorded` is expected to fail.
