# The error for an unreadable record named a healthy node

**Found by** an independent tester (a model), on the fixes for unreadable records.

**How it showed.** A query got 503 with "node n2 does not hold a listed record". n2 was healthy, and the text lacked the
partition that `declare-lost` needs.

**Cause.** After the holders have failed, a query asks the third replica, and the error described only that last attempt.

**Fix.** The error names the record, its partition and the nodes that list it.

**Tests.** `TestQueryNamesThePartitionWhoseUnreadableRecordAnOperatorCanGiveUp`, which also gives the record up by that ID.
