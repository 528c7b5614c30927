# One corrupt section gave every tenant 503 after a scale-down

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** One flipped bit in an unpublished level-0 object failed the recent lines of 1 of 12 tenants. After a scale-down from 6 nodes
to 3, or after `declare-lost`, all 12 got 503 for every time range, until the object was abandoned.

**Cause.** A placement is retired only when all of its partitions have published everything, and until then its partitions without a running
quorum stay in the read sets. Only the recovery of a rebuilt ring [deferred corrupt sections](../backup/corrupt-level0-blocked-restore.md).

**Fix.** The controller also defers them when it publishes for stopped or lost replicas. The corrupt object may belong to a partition whose
replicas all run, and replicas defer nothing. While a fenced placement has a partition without a running quorum, the controller therefore
also publishes for those of its partitions that have not drained 30 s after the last change of the ring.

**Cost.** The tenant of a deferred section gets 503 for every time range, instead of 500 for that of the section. Running replicas notice the
deferral at their next attempt to publish, which their backoff delays by up to 2 minutes.

**Later.** A [copy of the footer](../../decisions/level0-footer-copy.md) covers a corrupt footer, and the publication rebuilds a damaged ledger
from an intact marker.

**What remains (open).** A missing object still stops the retirement, and the 503 names only the partition.
It hides whose lines the object had, so no tenant of the partition can be served. Serving the other partitions' tenants would need
the retirement of single partitions, which was not tried. `admin verify` names the object, and its repair ends the 503.

**Test.** `TestCorruptSectionOfAStoppedPartitionFailsOnlyItsTenant` in `internal/storage/compactor`, and
`TestControllerPublishesForRunningReplicasThatKeepStoppedOnesInTheReadSets` in `internal/ring/controller`.
`TestCorruptLedgerDoesNotStopTheRetirementOfItsPartition` covers the ledger.
