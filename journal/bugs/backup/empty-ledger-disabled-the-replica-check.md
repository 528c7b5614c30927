# The empty ledgers of a ring rebuild disabled the check of a lagging replica

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A provider's replica lacked a partition's first publication. After `rebind --confirm` and `repair-ring --rebuild`, the
nodes served 50 of 100 lines with status 200. Without the second command, they exited and named the object.

**Cause.** The rebuild of the ring creates an empty ledger for a partition without one. The check at a node's start took every empty
ledger for one that was rebuilt after its loss.

**Fix.** Only an empty ledger with a replacement version is exempt. A created one has version 1.

**Cost.** None.

**Test.** `TestOnlyARebuiltEmptyLedgerLacksNoPublication`.
