# A delayed repair returned deleted lines to an erased WAL

**Found by** an independent tester (a model), on deletions. A replica copied a record over a slow link while a delete request became
`processed`. Its WAL still had the line 70 s later.

**Cause.** The [fix for delayed appends](delayed-append-outlasted-erasure.md) did not cover the records of a repair.

**Fix.** The check is in `storeRecord`, which both use. An aborted record is no longer written either, and is still refused.

**Cost.** Two lookups for each copied record.

**Tests.** `TestDelayedRepairOfAFlushedRecordWritesNothing`, `TestAbortedRecordIsNotAcknowledgedAfterItsFlush`.
