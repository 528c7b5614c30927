# A volume snapshot was trusted beside a peer that had missed the later state

A documented limit, which an independent tester (a model) showed on an ext4 loop volume.

**Symptom.** C is down while A and B acknowledge pushes. A and B crash, and A starts on an older snapshot, with C. Queries
answer 200 without those pushes until B returns.

**Cause.** Only peers witnessed a node's WAL position.

**Fix.** While a replica has a disconnected peer, its node writes the position to `ring/positions/<node ID>` every 3 s. A start
whose WAL is behind that position needs both peers. `TestT6SnapshotBehindThePositionInTheBucketIsNotTheSame` shows it.

**Cost.** One GET at each start, and one PUT every 3 s from each node that takes writes beside a disconnected peer.

## What has no fix

The snapshot is still trusted if the node wrote nothing after it except in its last 6 s or so, or while the bucket was
unreachable. A, C and the bucket then hold exactly what they would hold without the later pushes. Telling the two apart needs a
write to the bucket before each acknowledgement, but pushes must continue without the bucket. Waiting for B instead would give
up answers while a quorum is up. `TestSnapshotIsRecognizedWithoutAWitnessOfTheLaterState` is expected to fail.

**Truncation after a power loss.** The same holds for a WAL that is cut by hand after a power loss. `wal/position` is not synced,
so the cut disk equals one that lost power before the last commits. Syncing it would double the syncs of every commit, and a tool
that cuts one file can rewrite the other. Such a cut is now recognized if a peer or the bucket has seen the later position.
`TestWALThatIsCutAfterAPowerLossIsRecognized` is expected to fail.
