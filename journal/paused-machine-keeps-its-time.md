# A machine that is paused during a bucket outage keeps its old time

**Found by** an independent tester (a model), on the fixes of clocks and settings.

**How it showed.** Both clocks of a node stood still for 20 s while the bucket was down. It stayed ready, and answered `since=15s`
with 200 and no lines.

**Cause.** The monotonic clock carries the store's last reading, which thus repeats the node's own time and outvotes two peers.

**Fix.** None yet. To the node, the pause looks like a step of both peers. The lead is to omit the store's reading from the vote
once a read of it has failed and two peers contradict it.

**Tests.** `TestTimeCatchesUpAfterAPauseInABucketOutage`, an expected failure.
