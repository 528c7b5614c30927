# A change of owner after a canceled start discarded the proof of a disk

**Found by** an independent tester (a model), on the fixes of replicas and the ring.

**How it showed.** With one of three nodes dead, the others stopped, got SIGTERM during their next start, and their directories
got `chown -R`. Both then waited for the dead node, and queries got 503.

**Cause.** A new change time of `wal/position` was excused only if the last registered start had flushed everything. The canceled
start has registered another token.

**Fix.** A stop in the bucket names the start that wrote it, and a canceled start records that stop again unchanged. The change time is
excused if the disk says that this same start has flushed everything. Excusing every pending token was rejected: it would trust a backup
that was taken during a start, and restored in place after that start had written.

**Tests.** `TestT6ChangeOfModeAfterALaterStartKeepsTheProofOnlyIfThatWasCanceled` and `TestStartThatNeverVotesKeepsTheStopMarkers`.

**Cost.** The stop has the optional field `start_token`.

## What has no fix

After a crash, `chown` and `rsync -a --inplace` of an earlier copy both leave valid files with their own modification times, and a later
change time. Recording the owner and mode does not separate them: `fsGroup` sets the values that the files already have, and may follow a
restore. Trusting the directory could omit lines, so the node waits for both peers. `TestT6ChangeOfModeAfterACrashDiscardsTheProof` shows that.
