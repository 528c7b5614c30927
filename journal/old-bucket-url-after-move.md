# One start with the old `--bucket` after a move made peers drop lines

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After a move and `admin rebind`, one node ran with the old URL, and flushed or published there. With the new URL it
advised `repair-ring`. After that, queries answered 200 with 0 of 100 lines, or 500 for objects that only the old bucket had.

**Cause.** Both buckets have the cluster ID, which was all that a data directory recorded. The node's peers adopted its notices and
published IDs, which described the old bucket, and dropped their own records.

**Fix.** A directory records the authority of its last start. If the bucket has another authority, and its registration is neither
that start nor a later one, the node exits before it registers. The same check refuses the old URL to a directory that has run on
the new one.

**What remains.** The first start on the old bucket is accepted: nothing there shows the move, and a peer with another authority
does not show which of the two is outdated. [Another check](move-copied-before-the-stop.md) finds a copy that ended too early.

**Test.** `TestDirectoryThatRanOnTheOldBucketAfterAMoveIsRefused` in `test`, and `TestI10DirectoryIsBoundToTheBucketOfItsLastStart` in
`internal/replica`.

**Cost.** The file `identity` has one more optional key, and a start makes one more GET. The refused node needs an empty directory.
