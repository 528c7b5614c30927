# A resend that was removed before a merge was billed twice

**Found by** the project's own review of the meter, which documented it as an exception.

**Cause.** The manifest's counter includes each published copy, and only a merge subtracted duplicates. An expiry or a deletion removed
both copies without comparing them.

**Fix.** Each attempt of such a commit measures the duplicates of the overlapping objects before and after the change, against the root
that it replaces, and subtracts the difference. If an object is unreadable, or other commits change those objects three times, it
subtracts an upper bound and logs that. `admin abandon` subtracts that bound too.

**Cost.** A removal decodes the unchecked objects that overlap another one, up to twice. Checked objects alone cost one listing of the
manifest.

**Test.** `TestResendThatIsRemovedBeforeAMergeCountsOnce`, `TestResendThatIsPublishedDuringAPurgeCountsOnce`,
`TestDamagedResendPreventsNoDeletionAndIsNotCounted` and the simulation's `TestRandomFaultsNeverBillALineTwice`. They replace a test that
imitated the commit, and fail with the old accounting.
