# `admin flush` reported success while absent nodes held unflushed lines

**Found by** an independent tester (a model), on the fixes for the ring.

**How it showed.** Three nodes crashed with unflushed lines. After a rebuild of the ring and the start of three other nodes, the
command said that every acknowledged line was in the bucket, which had none. An operator who then declared the nodes lost lost them.

**Cause.** The flush required a quorum of each listed partition, and a rebuilt ring does not list the former ones. It also counted
a running replica that was declared lost, although such a replica may lack what it has voted for.

**Fix.** The running nodes still flush, but the command gets the 503 of queries until the recovery ends. A lost replica counts as failed.

**Tests.** `TestClusterFlushSucceedsOnlyIfNoAbsentNodeMayHoldTheLastCopy`.
