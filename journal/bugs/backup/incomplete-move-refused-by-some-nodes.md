# Only some nodes refuse an incomplete move, and the documented repair lost their lines

**Found by** an independent tester (a model), on moves of the bucket.

**How it showed.** The copy ended before one publication. After `admin rebind`, 3 of 9 nodes exited, and the other 6 acknowledged
pushes. The error and `docs/backup.md` advised only to repeat the move. After that, queries answered 200 without those 6 lines,
which existed only in the incomplete copy.

**Cause.** Each node judged the copy from its own data directory. That shows only its partitions, and comes too late for the nodes that
start earlier. The same premise left [a move during the upgrade](move-during-the-upgrade-unchecked.md) and
[a change of the settings](move-copied-before-the-stop.md) unchecked.

**Fix.** `admin rebind` decides, before any node can start. It compares the copy with the former bucket, whose URL the copy records:
immutable objects by key and size, and all others by content. `--force` does not skip that. If the former bucket rejects its
credentials, it requires that the copy has the recorded stop of each serving ingester, which is that node's last write.

**What remains, and why.** Any copy passes if the former bucket is gone or unreachable, and one that has the stops passes if that bucket
rejects the credentials. The command warns, and only the nodes' own checks apply. An early copy equals, in every object, the complete
copy of a cluster that was killed at that time, so only the data directories can show the difference. These remedies were rejected:

| Remedy | Why not |
| --- | --- |
| Always require the stops | It was built, and refused the documented steps of `7bdbd10` on the stored fixture of that release, which has a node without a stop. |
| A node that refuses records it in the bucket | Nodes that started earlier have already acknowledged pushes. And one old directory that returns months later would keep every node from starting. |
| No node serves until all have checked | One dead node, or nodes that start one after another, would block the cluster. |

**Tests.** `TestIncompleteMoveIsRefusedBeforeAnyNodeStarts` and `TestMoveWithoutAccessToTheFormerBucketNeedsTheStopOfEachIngester` in `cmd/ringlog`,
and `TestMoveWhoseCopyEndedBeforeAPublicationIsRefused` in `test`. `TestIncompleteMoveWithoutAComparisonIsRefusedByEveryNode` in
`internal/node` is expected to fail.

**Cost.** After a move, `admin rebind` lists both buckets and reads their mutable objects, and keeps a hash of each data object in
memory. If nodes were killed and the former bucket rejects the request, it needs other credentials or `--force`.
