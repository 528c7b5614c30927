# A damaged identity needed an operator

**Found by** the developers, as a limit of the owner file.

**How it showed.** If `identity` and `wal/owner` were both damaged, the node exited until its directory was emptied.

**Cause.** Records name no cluster, so nothing showed whose they were.

**Fix.** The directory's `node-key` shows it, since each start registers that key in the bucket. If an ingester's registration has it, the start continues
as with an intact owner file: it keeps its records, and catches up from both peers. Setting the files aside was rejected. They may hold the last copy of a
line, and no deletion would reach them.

**Cost.** Such a start may read every registration. With `node-key` damaged too, the start is still refused.

**Test.** `TestNodeWithDamagedIdentityAndOwnerFilesRejoins`.
