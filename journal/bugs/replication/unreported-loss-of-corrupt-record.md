# A corrupt record and a lost disk lost lines without a report

Found by an independent tester (a model), on disks.

**Symptom.** A bit flipped in one copy of an unflushed record, and the other holder got an empty disk. Queries answered 200
without the lines, `admin flush` succeeded, and nothing was logged or counted.

**Cause.** A damaged record that no peer holds counted as never acknowledged. That is false once a peer has lost its disk.

**Fix.** The replica that catches up stores the record's header as a placeholder, and reports a possible loss. Two replicas then
list the record, so every query that needs it gets 503. `admin declare-lost --partition ID --confirm` drops such records. If a
peer was declared lost, a corrupt record that the remaining peer lacks is dropped and reported.

**Tests.** `TestUnrecoverableRecordIsReportedAndListedUntilItsLossIsAccepted`,
`TestCorruptLastCopyFailsReadsOnTwoReplicasUntilItIsAbandoned` and `TestOnlyACorruptRecordIsDroppedWhenItsOtherHolderIsDeclaredLost`.

**Cost.** The state file has a new key, `Damaged`. A corrupt record that was never acknowledged also needs the operator, if a
peer loses its disk before the record is dropped.

## What has no fix

A record is corrupt on A, B lacks it, and C is gone. Either A and C acknowledged it, or only A stored it. A and B have the same
disks and messages in both histories. Dropping the record gives a wrong answer in the first, so the queries must fail until C
returns or an operator declares it lost. `TestCorruptRecordIsListedUntilItsOtherHolderReturns` checks that.
