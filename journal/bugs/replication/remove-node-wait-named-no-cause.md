# `remove-node --wait` printed "a replica of 0 partitions"

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** For a leaving node that crashed during the recovery of a rebuilt ring, that was the only output until `declare-lost`.

**Cause.** The progress described only partitions, but a recovery also waits for a node that may hold unflushed lines.

**Fix.** For a node without partitions, it names what the removal waits for, and the command that ends the wait.

**Test.** `TestRemovalOfACrashedNodeInARecoveryNamesTheNextStep` in `internal/admin`.
