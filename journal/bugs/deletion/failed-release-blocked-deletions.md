# One failed rename blocked all deletions

**Found by** an independent tester (a model), on disk faults. Requests stayed `received` until the node restarted.

**Cause.** Nothing repeated the rename of a released segment, and the erasure waited for it.

**Fix.** The writer keeps such a segment, repeats the rename in each iteration, and counts it in the oldest position. The error of an erasure names the file and the cause.

**Cost.** None.

**Test.** `TestEraseRemovesFileWhoseRenameFailed`.
