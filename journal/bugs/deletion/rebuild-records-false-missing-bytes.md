# A rebuild that drops nothing makes later rebuilds omit usage (open)

**Found by** an independent tester (a model), on billing. After a request that ended 4 days ago and a rebuild, the next rebuild omitted
1,000,000 current bytes.

**Cause.** If the first intact day advances by more than one between two samples, the earlier size is only an upper bound. The difference is
[recorded as dropped](second-rebuild-billed-restored-object.md), and never lapses.

**Status.** No fix was tried. The fall of all listed lines is no safe substitute: removed lines that a rebuild lists again would mask a dropped
object, which could then be billed twice. A sample between the request and the rebuild avoids the omission.

**Test.** `TestRebuildThatDropsNothingAfterADeletionOmitsNoLaterLines` is expected to fail.
