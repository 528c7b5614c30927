# A move in the same stop as the upgrade is not checked

**Found by** an independent tester (a model), on moves of the bucket.

**How it showed.** The bucket of `7bdbd10` was copied before its last publication, and this release started on the copy after
`admin rebind`. All nodes answered 200 with 100 of 200 lines.

**Cause.** [The check](move-copied-before-the-stop.md) reads `State.LastPublishedNotices`, which earlier releases do not write.
Their `State.Published` also has the IDs of records, which no ledger lists.

**Fix.** [`admin rebind` compares the copy with the former bucket](incomplete-move-refused-by-some-nodes.md). That reads no data
directory, so the release that wrote it does not matter.

**What remains.** If the former bucket cannot be read, the nodes' own check still has nothing to read in such a directory. A bucket of
`5dcd682` records no location, so its copy is compared only if `admin rebind` is run with `--former-bucket`.

**Fault of that fix**, found by an independent tester (a model). Without that flag, the command bound an early copy of a `5dcd682` bucket
without a warning, and a count was 200 with 100 of 200 lines. It took "no former location" for "no move". It now warns of such a bucket,
and without `--force` refuses one that lacks the stop of an ingester. With the flag, it also marks the unbound former bucket, which it had skipped.

**Test.** `TestIncompleteMoveIsRefusedBeforeAnyNodeStarts` in `cmd/ringlog`, which has no data directory at all, and
`TestMoveOfTheFirstReleaseNeedsTheFormerURL`.
