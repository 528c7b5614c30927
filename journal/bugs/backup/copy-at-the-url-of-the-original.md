# A copy of the bucket at the original's URL may be accepted (open)

**Found by** the developers (models), as the case that [binding a cluster to its bucket](../../decisions/bucket-location.md) leaves.

**How it shows.** One URL leads to two stores, as `minio:9000` does in two networks. Nodes start on the copy while the original's nodes are down, and are
not refused.

**Why no fix is possible.** Such a node sees the same URL, the same objects and no running peer. So does the first node of the original after a full stop, with a
new disk. S3 has no identity of a bucket that a copy lacks: replication preserves ETags, version IDs and modification times. A rule that
refuses the one start refuses the other, so a cluster could no longer return from zero nodes without an operator.

`ringlog objstore` does report an identity of its directory. Requiring it to match would help with no other store, and would refuse
a directory that was only moved to another disk.

**What holds.** If any of the nodes that a start asks is running, the copy is refused. `admin restore` gives a copy its own cluster ID and authority.

**Test.** `TestCopyAtTheURLOfTheOriginalIsRefused` is expected to fail.
