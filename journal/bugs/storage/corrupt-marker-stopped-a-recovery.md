# A damaged manifest with a corrupt marker stopped a recovery

**Found by** the maintainers, as a cost of [verified reads](../../decisions/verified-reads.md).

**How it showed.** One tenant's root and version marker were both unreadable. A recovery or a scale-down then never finished, and other tenants got 503.

**Cause.** A deferral is recorded in the marker or, if that is corrupt, in the root. With neither, the shared level-0 objects stayed unpublished.

**Fix.** A recovery replaces the corrupt marker by one above every version of the root, which then records the deferral. An ordinary publication
still only fails, since no other tenant's query waits for it, and the damage may exist only in that node's reads.

**Cost.** That tenant needs a rebuild, even if its root is restored afterwards. A ledger with a corrupt marker still stops a recovery: nothing
shows which of its objects are missing.

**Test.** `TestCorruptRootAndMarkerDelayOnlyTheirTenantInARecovery`.
`TestRecoveryFinishesBesideALedgerWithACorruptMarker` is expected to fail.
