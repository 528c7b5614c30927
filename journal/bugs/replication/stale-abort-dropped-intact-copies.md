# A stale abort let both holders drop intact copies

**Found by** an independent tester (a model), on the fixes for unreadable records.

**How it showed.** One holder lost its disk, and a read failed on the other while the third replica copied the record. Everything
recovered. Read errors of 6 s on both holders then dropped the record for good, with no report.

**Cause.** The third replica had promised never to vote for the record, and still reported that after it had copied it. The
replica with the new disk made the same promise, although it may have voted before.

**Fix.** A replica reports no abort of a record that it holds, or that the other peer was last known to hold. After a
restart it reports none until it has heard from the other peer.

**Tests.** `TestAbortOfARecordThatWasCopiedLaterDropsNoCopy` and `TestReplicaReportsNoAbortOfARecordThatAnotherReplicaMayHold`.
