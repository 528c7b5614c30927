# The check of the link to the bucket made the wrong nodes unready

**Found by** an independent tester (a model), on real processes. The first two were regressions of [that check](node-without-the-bucket-missed-the-ring.md). Its three scripts now pass.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With 15% of all requests hanging, two of three nodes were unready at once | One read of each node decided | Each peer must pass 4 consecutive reads, and the node must fail 12 concurrent ones | `TestBucketThatFailsAFractionOfAllRequestsMakesNoNodeUnready` |
| All distributors lost the bucket and were unready, although they accepted pushes | The probed nodes were ingesters, which may be behind another load balancer | Only nodes with the same roles are probed | `TestNodeWithoutTheBucketIsUnreadyOnlyIfNodesWithItsRolesRemain` |
| Of nine nodes, one dead peer kept a node without the bucket ready | It always probed one partition, which could hold itself and that peer | It probes a healthy node of each of three zones | `TestNodeWithoutTheBucketIsUnreadyBesideADeadPeer` |
| A second tester: the only node that was also a compactor stayed ready, a regression of the second fix | That role counted, although it serves no client | It is ignored | `TestOnlyCompactorWithoutTheBucketIsUnready` |

**Cost.** A node without the bucket causes up to 12 reads of its peers and 12 of its own every 2 s. A node whose roles no other node has stays ready.
The first fix is statistical: if requests fail independently, one check of three nodes errs with a probability below 2 in a million, at any failure rate.
