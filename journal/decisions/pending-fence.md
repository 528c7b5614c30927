# The fence of a longer retention was lost in a crash, and blocked other changes

Replaced by a [stored cutoff](retention-cutoff.md).

**Found by** its author, by reading, and shown by an independent tester (a model), on the storage fixes.

**Symptom.** A node stored a longer retention and crashed before it had fenced the manifest. The operator repeated the command through another
node, which succeeded, and a delayed expiry then deleted the lines. Also, while a node fenced thousands of manifests for a longer default,
`token revoke` waited on that node, and one unreadable manifest failed every change of the settings and the node's start.

**Cause.** Only the memory of one process recorded that a fence was due, and the fence ran inside every update, under its lock.

**Fix.** The commit of a longer retention sets `pending_fence` in the settings' root, and a second commit clears it after the fence.
`tenant set` and `apply-retention` wait for a pending fence through any node. The committing node and the settings' owner also run it in the
background. No fence holds the lock, and a start or a reload of the file does not wait for it. The delay after a failure
applies only to that fence: a second tester showed that a first version of this fix let it postpone the next one. A repair that
suspends the retentions sets `pending_fence` too (`TestRepairThatSuspendsTheRetentionsLeavesAFencePending`).

**Tests.** `TestLengtheningThatIsRepeatedThroughAnotherNodeFencesExpiries`, `TestOwnerFinishesTheFenceOfAnotherNodeOnce`,
`TestStalledFenceDelaysNoStartAndNoOtherChange`, `TestRetryDelayOfAFailedFenceDelaysNoLaterFence`.

**Cost.** One more commit of the settings for each lengthening. Two nodes may fence at once, and overlapping lengthenings of two tenants fence all tenants.
