# A move in the same stop as the upgrade is not checked

**Found by** an independent tester (a model), on moves of the bucket.

**How it showed.** The bucket of `7bdbd10` was copied before its last publication, and this release started on the copy after
`admin rebind`. All nodes answered 200 with 100 of 200 lines.

**Cause.** [The check](move-copied-before-the-stop.md) reads `State.LastPublishedNotices`, which earlier releases do not write.
Their `State.Published` also has the IDs of records, which no ledger lists.

**Still open.** No fix was tried, for lack of time. The upgrade steps and `docs/backup.md` say not to combine a move with the upgrade.

**Test.** `TestIncompleteMoveIsRefusedWithTheStateOfAnEarlierRelease` in `internal/node` is expected to fail.
