# A restarted peer forgot the WAL position that showed a rollback

Found by an independent tester (a model), on recorded histories.

**Symptom.** All three nodes crashed, and one started on an older volume snapshot. Its only running peer had seen the later
state, but queries answered 200 without lines that were on the third node.

**Cause.** A replica kept its peers' WAL positions only in memory.

**Fix.** The state file holds them, saved within 2 s of a change, and so does the stop marker. A position from before a disk's
first start is ignored, so that a replaced disk does not look rolled back.

**Tests.** `TestT6PeerKeepsTheObservedPositionAcrossItsRestart` and `TestPositionOfAReplacedDiskIsNoRollback`.

**Cost.** Each replica writes its state file every 2 s while its peers take writes. The effect on throughput was not measured.
