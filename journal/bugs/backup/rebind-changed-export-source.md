# After a move, `rebind` changed the source of exports

**Found by** an independent tester (a model), on the operator's tools. `cluster/id.json` of a moved cluster was lost. The imports of two overlapping exports, from
before and after the rebind, stored 10 lines for 5.

**Cause.** Only that object had the cluster's first ID.

**Fix.** A move also writes it to `cluster/first-id-<id>`, from which a rebind restores it. The key has the cluster's ID, so a salvaged copy does not inherit it.

**Cost.** One object for each moved cluster.

**Test.** `TestRebindRestoresTheFirstIDOfALostIdentity`.
