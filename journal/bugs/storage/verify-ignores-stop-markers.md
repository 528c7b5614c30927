# `admin verify` missed a lost level-0 object of stopped nodes

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** A cluster was scaled to zero, a level-0 object was lost, and nodes with new IDs started. Queries got 503, and
`admin verify` found no problem. With `--bucket` it never detected a missing level-0 object.

**Cause.** It expected only the objects of which running replicas had notices.

**Fix.** Both forms also expect the objects that stop markers name.

**Test.** `TestObjectLostWhileScaledToZeroGivesNoShortAnswer`.

**Left.** With `--bucket`, the notices of running or crashed nodes are known [only in part](verify-missed-unpublished-objects.md).
