# `repair-settings` refused damage that only the nodes' disks showed

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After `settings/` and `cluster/` were restored together, every node waited and named the command, which
answered that the settings were intact.

**Cause.** Only a started node raised the version marker.

**Fix.** A waiting node raises it too (`Store.Load`).

**Tests.** `TestRepairAcceptsDamageThatOnlyAWaitingNodeKnows`.

**Follow-up.** An independent tester (a model), on this fix, found that one flipped bit in a node's version file now reached the
marker, and stopped every start. The file has a checksum, and one without a checksum stops only its own node.
`TestFlippedBitInAVersionFileOrMarkerDamagesNothing`, `TestVersionFileWithoutAChecksumStopsOnlyItsNode`.
