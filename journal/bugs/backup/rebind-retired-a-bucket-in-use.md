# `admin rebind` retired a bucket that the cluster still needed

**Found by** an independent tester (a model), on the fixes of moves. It was a fault of [the marker](old-bucket-url-after-move.md).

**How it showed.** `rebind --force` on a current replica marked the bucket of the running original as moved. The original kept serving,
`admin verify` passed, and each node that restarted exited. A rebind on a copy that refused writes also left the original marked. The
output named the marker in neither case.

**Cause.** The command watched only the lease of the copy, and took an equal copy for proof of a stopped cluster. It wrote the marker
before its first write to the copy.

**Fix.** Unless the former bucket records the stop of each serving ingester, the command watches its lease, also with `--force`, and
refuses if it changes. It then compares `ring/` again, which shows a node that has started during the watch. It tests a write to
the copy before it marks, and prints that it has marked. The marker still precedes the binding, so an interrupted command can be
repeated unchanged. `admin verify` on a running node reports a marker of its authority.

**Tests.** `TestForcedMoveDoesNotRetireABucketWithRunningNodes`, `TestMoveIsRefusedIfANodeStartsAfterTheComparison` and
`TestMoveToAReadOnlyBucketDoesNotRetireTheFormerOne` in `cmd/ringlog`.

**Cost.** A compared move after a node was killed takes 15 s longer, also with `--force`.
