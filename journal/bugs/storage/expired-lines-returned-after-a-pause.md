# Expired lines returned after a pause or an interrupted rebuild

**How it showed.** In 4 of 400 cycles of shortening, compacting and lengthening beside paused nodes, expired lines returned. With the first
replica paused across one cycle, they returned permanently in 4 of 6 runs, and in 0 of 6 after the fix.

**Cause.** The resumed replica flushed records that its peers had published. It waits for current summaries after a pause, but took those
from its socket buffers for current, and noticed the pause only at its next tick.

**Fix.** A summary names the last one that its sender has received, and no work starts while a tick is overdue. The fence also closes the
epoch of a rebuild, whose copies had survived it. And one unreadable marker or root no longer fails the fence of other tenants, or the
search for the latest timestamp.

**Rejected.** A rebuild of an intact manifest could skip the unlisted objects of closed epochs, such as a paused writer's late upload. That
passed its test, but would also skip an abandoned object that an operator has restored.

**What remains.** A query just after the pause still reads the stale records, as one did in 2 of the 6 runs. A listing would need the
published IDs. A flush that is in progress during the pause, or that starts without peers, still publishes the lines again.

**Tests.** `TestResumedReplicaDoesNotFlushPublishedRecords`, and `internal/storage/compactor/fence_faults_test.go`.
