# A notice from the bucket blocked a catch-up until the next publication

**Found by** an independent tester (a model), on stops and starts with discarded disks.

**How it showed.** All three nodes stopped by SIGTERM. Two started on empty disks, and the third on its own disk a moment later.
The first two stayed unready, and queries got 503 until the next publication, which is up to 30 minutes away by default.

**Cause.** A notice that is recovered from the bucket does not say which records it covers. The third replica had the original
notice, so those record IDs were in the catch-up target. No replica fetches a notice whose ID it has, so they stayed missing.

**Fix.** A replica that has all notices of a peer no longer waits for the records that they cover.

**Tests.** `TestNoticeFromTheBucketSatisfiesTheCatchUpForItsRecords` and `TestCatchUpWaitsForTheNoticeOfCoveredRecords`.
