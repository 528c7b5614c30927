# An edit dropped queued samples if any rule of the tenant failed

**Found by** an independent tester (a model), on the fixes of the ruler.

**How it showed.** An edit while Prometheus was down left a gap of 30 s in the series of an unchanged rule.

**Cause.** Every failed query counted as a sign that the node had missed the edit, and the whole queue was dropped.

**Fix.** A failed query only makes the node read the rules. After a pause, a handover or a failed read, an edit drops only the samples
since the last read of the old rules.

**Cost.** None.

**Tests.** `TestEditKeepsQueuedSamplesWhileAQueryFails`.
