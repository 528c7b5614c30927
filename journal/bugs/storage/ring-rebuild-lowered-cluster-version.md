# `repair-ring` lowered the cluster version

**Found by** an independent tester (a model), on the operator's tools. The ring and its marker were lost while no node had a disk. The rebuilt ring had
cluster version 1, and a resent push with a key was stored again. A salvage had the same result.

**Cause.** Only those two objects counted as evidence of the version.

**Fix.** So does any key under `partitions/`, which each flush creates from version 2 on. If nothing has been flushed since `finalize-upgrade`, there is none, and
`repair-ring` says that the version is 1.

**Cost.** One listing in a rebuild.

**Test.** `TestRebuildWithoutARingAndItsMarkerKeepsTheClusterVersion`.
