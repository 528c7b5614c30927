# A node without the bucket failed after a ring change

**Found by** an independent tester (a model), on recorded histories.

**How it showed.** One node lost its link to the bucket, and a node was added. Every push and query through the first got 503 after 5 s, and it stayed ready.

**Cause.** Its peers' replies named a newer ring, which only the bucket could supply.

**Fix.** If that read fails or takes 500 ms, the node copies the ring from one of three random peers. A peer has only versions that are marked in the
bucket. The first ring of a process still comes from the bucket, and so does every ring that the controller changes. Making the node unready was
rejected: an outage of the bucket that begins during a ring change would take out every node that had not read the new version.

**Cost.** A new RPC method, which needs cluster version 2. Queries that need the bucket still get 503 on such a node.

**Test.** `TestNodeWithoutTheBucketCopiesTheRingFromAPeer` and `TestNodeWithoutTheBucketAcceptsPushesAfterARingChange`. The tester's script passes.

**Open.** An independent tester (a model), on this fix, found the first two. Each test is expected to fail.

| Case | Cause | Test |
| --- | --- | --- |
| The node has missed `finalize-upgrade` | Only an installed ring activates copying, so the ring that does so cannot be copied | `TestRingThatFinalizesTheUpgradeIsCopied` |
| One of three ingesters stops after a copy | A node votes for a new partition only after it has read the settings in the bucket | `TestNodeWithACopiedRingServesRequestsBesideOnePeer` |
| A query needs a manifest | The coordinator reads it only from the bucket | `TestCoordinatorWithoutTheBucketAnswersThroughItsPeers` |
