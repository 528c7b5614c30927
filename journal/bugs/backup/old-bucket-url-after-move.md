# One start with the old `--bucket` after a move made peers drop lines

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After a move and `admin rebind`, one node ran with the old URL, and flushed or published there. With the new URL it
advised `repair-ring`. After that, queries answered 200 with 0 of 100 lines, or 500 for objects that only the old bucket had.

**Cause.** Both buckets have the cluster ID, which was all that a data directory recorded. The node's peers adopted its notices and
published IDs, which described the old bucket, and dropped their own records.

**Fix.** A directory records the authority of its last start. If the bucket has another authority, and its registration is neither
that start nor a later one, the node exits before it registers. The same check refuses the old URL to a directory that has run on
the new one.

That left the first start on the old bucket, where nothing showed the move. `admin rebind` now writes a marker there, once it has
[compared the two](incomplete-move-refused-by-some-nodes.md), and nodes exit with the new URL. The marker is an object of its own that
names the retired authority: a changed `cluster/id.json` could be replicated over that of the new bucket.

**What remains, and why it has no fix.** If the command cannot write to the old bucket, it warns, and the first start there is accepted.
That bucket and the directory are then exactly as before the move, and a peer with another authority does not show which of the two
is outdated.

**Test.** `TestDirectoryThatRanOnTheOldBucketAfterAMoveIsRefused` in `test`, `TestI10DirectoryIsBoundToTheBucketOfItsLastStart` in
`internal/replica`, and `TestFormerBucketIsRefusedAfterAMove` in `cmd/ringlog`. `TestFormerBucketIsRefusedAfterAMoveWithoutAccessToIt`
is expected to fail.

**Cost.** The file `identity` has one more optional key, and a start makes two more GETs. The refused node needs an empty directory. To
abandon a move, `admin rebind` must run on the old bucket.
