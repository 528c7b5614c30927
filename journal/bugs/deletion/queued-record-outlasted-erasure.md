# A queued record outlasted the erasure of a WAL

**Found by** an independent tester (a model), on disk faults. After one sync of 8 s, a request was `processed` with its line in that WAL.

**Cause.** The writer could start the erasure before it committed the queued entries, which then went to the new segment.

**Fix.** A task of the writer follows the commit of the queue. The flush of a pass waits for that commit too.

**Cost.** None.

**Test.** `TestEraseRemovesQueuedEntry`.
