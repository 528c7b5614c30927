# An abandoned move reported success

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A move stalled, `rebind` abandoned it, and nodes acknowledged lines on the old bucket. The move then exited with 0, and both
buckets accepted nodes.

**Cause.** The move read the source's identity only at its start. Reading it again would only shorten the window.

**Fix.** A move and a rebind each create `cluster/outcome-<binding>` by conditional PUT before they make a bucket usable, and the second one fails. A
repeated move also fails once nodes have run on its target.

**Cost.** `rebind` no longer returns to the old bucket of a finished move; `restore --salvage --force` does, as a new cluster. The commands of earlier
releases ignore the outcome.

**Test.** `TestMoveFailsAfterARebindOfItsSource`, `TestRebindFailsOnceAMoveBindsItsTarget` and `TestRepeatedMoveFailsAfterNodesHaveRunOnItsTarget`.
