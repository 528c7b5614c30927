# A damaged manifest with a corrupt marker stopped a recovery

**Found by** the maintainers, as a cost of [verified reads](../../decisions/verified-reads.md).

**How it showed.** One tenant's root and version marker were both unreadable. A recovery or a scale-down then never finished, and other tenants got 503.

**Cause.** A deferral is recorded in the marker or, if that is corrupt, in the root. With neither, the shared level-0 objects stayed unpublished.

**Fix.** A recovery replaces the corrupt marker by one above every version of the root, which then records the deferral. An ordinary publication
still only fails, since no other tenant's query waits for it, and the damage may exist only in that node's reads.

**Cost.** That tenant needs a rebuild, even if its root is restored afterwards.

**Later.** An independent tester (a model) showed that `remove-node` still never finished: with running replicas, the controller started no recovery.
It now replaces such markers every 30 s while a fenced placement has not drained, and leaves the merges to the replicas, which may only be busy. That costs
one listing of the deferred sections each time. The tester's scale-down finished in 45 s, including the start of the cluster.
A second node must [confirm that damage](one-nodes-reads-replaced-intact-markers.md). The backup in that state is [incomplete](../backup/damaged-tenant-failed-the-backup-of-all.md) instead of failing.

**Open.** A ledger with a corrupt marker still stops a recovery. Only the marker records the objects that were found missing, and the packs that the ledger
requires. So a partition that has lost one leaves the same readable bytes as one that has published everything, and an automatic rebuild would
omit lines without an error. Serving the other partitions' tenants meanwhile needs the retirement of single partitions.

**Tests.** `TestCorruptRootAndMarkerDelayOnlyTheirTenantInARecovery` and `TestControllerOnlyReplacesMarkersForAnOverdueDrainThatFailsNoQuery`.
`TestRecoveryFinishesBesideALedgerWithACorruptMarker` is expected to fail.
