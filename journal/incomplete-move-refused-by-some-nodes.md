# Only some nodes refuse an incomplete move, and the documented repair lost their lines

**Found by** an independent tester (a model), on moves of the bucket.

**How it showed.** The copy ended before one publication. After `admin rebind`, 3 of 9 nodes exited, and the other 6 acknowledged
pushes. The error and `docs/backup.md` advised only to repeat the move. After that, queries answered 200 without those 6 lines,
which existed only in the incomplete copy.

**Cause.** `checkMoveIsComplete` sees only the partitions of its own node.

**Change.** The error and the document now say to stop the nodes with SIGTERM, to keep the incomplete copy, and to restore a copy of
it. In one run of the tester's case with those steps, the restored cluster returned 6 of 6 lines, and the moved cluster all others.

**Still open.** The other nodes still accept pushes, and those lines end up in a separate cluster. No fix was tried, for lack of
time. `admin rebind` could refuse a copy in which a serving ingester has no recorded stop, before any node starts.

**Test.** `TestIncompleteMoveIsRefusedByEveryNode` in `internal/node` is expected to fail.
