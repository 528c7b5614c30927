# A move of a bucket without a ring had no fence

**Found by** the developers, and shown on real processes by an independent tester (a model).

**How it showed.** Nodes were paused at their first write of the ring. The move succeeded, and they then acknowledged 16 pushes on the old bucket.

**Cause.** A move fails a paused controller's write by advancing the ring's version, and there was no ring.

**Fix.** The move refuses such a bucket, which has no acknowledged line.

**Cost.** Its tokens and limits need a backup and a restore, or one start of the nodes.

**Test.** `TestMoveRefusesABucketWithoutARing`.
