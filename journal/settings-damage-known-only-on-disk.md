# `repair-settings` refused damage that only the nodes' disks showed

**Found by** an independent tester (a model), on the operator's tools (operator/O19).

**How it showed.** After `settings/` and `cluster/` were restored together, every node waited and named the command, which
answered that the settings were intact.

**Cause.** Only a started node raised the version marker.

**Fix.** A waiting node raises it too (`Store.Load`).

**Tests.** `TestRepairAcceptsDamageThatOnlyAWaitingNodeKnows`.
