# A change of owner after a canceled start discards the proof of a disk

**Found by** an independent tester (a model), on the fixes of replicas and the ring.

**How it showed.** With one of three nodes dead, the others stopped, got SIGTERM during their next start, and their directories
got `chown -R`. Both then waited for the dead node, and queries got 503.

**Cause.** A new change time of `wal/position` is excused only if the last registered start has flushed everything. The canceled
start has registered another token.

**Fix.** None. Excusing a pending token was suggested, but would trust a backup that was taken during a start and restored in
place after that start had written. The stop that a canceled start records again could be the missing evidence.

**Tests.** `TestChangeOfModeAfterACanceledStartKeepsTheProof`, an expected failure.
