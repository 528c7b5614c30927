# Some tests proved less than they seemed to

**Found by** independent testers (models) who deleted parts of fixes, and by a review of the changes to tests.

Each result below comes from a run with the named rule removed. `scripts/check-mutations` has these mutations, except the four marked with *.

## Rules without a test

| Removed rule | New test that fails |
| --- | --- |
| A read of a record counts for the detection of stalls | `TestReadOfARecordIsADiskFaultOnlyWhileItIsStalled` |
| A copy of the ring needs cluster version 2, the same cluster ID, and a bucket without damage | The three tests `TestRingIsNotCopied...` |
| A recovery delays the first readiness, by at most 15 s | `TestRecoveryDelaysTheFirstReadinessByAtMost15Seconds` |

## The regression seeds

New faults changed what the seeds of `TestRegressionSeeds` draw, so they are now only further random runs. A scripted test stands for each.

| Seeds | Test that fails without the fix |
| --- | --- |
| 2259 | `TestRingListsTheGenerationOfAStoppedNode` |
| 2662, 9219, 14348, 15767 | `TestRepeatedGenerationIsReplaced`, `TestReplicaWithAGenerationConflictDoesNotCount` |
| 40843 | `TestGenerationBelowWhatPeersHaveSeenIsReplaced` |
| 52565 | `TestCommitDoesNotMistakeARebuildForItsOwnPUT`, but only without both checks of a closed epoch. The one in `resolveAttempt` alone has no test: a rebuild now lists such objects under new keys |
| 68587 | `TestJoiningNodeIsPolledAtTheAddressOfItsLatestReport`. It is new: the fix had added only the seed |
| 15984 | `TestI10OperatorCannotEditARingThatWasRolledBack` |
| 16068 | `TestDamagedRecordIsFoundInAStoppedReplicasObject` |
| 202976 | `TestSurvivorCopiesTheRecordsThatBothLostReplicasHold` |
| 300240 | `TestI8SurvivorIsNotReadWithoutARecordThatLostReplicasOffer` |
| 402244 | `TestEmptyDiskWaitsForARunningLostPeerUntilTheTimeout` |

[715376](simulation-late-acknowledgement-of-a-resend.md) and [700385](simulation-rolled-back-stop-of-a-canceled-start.md) were bugs of the simulation.
They have scripted tests, which were not mutated again.

## Fault tests with a changed setup

| Test and change | Result |
| --- | --- |
| `TestT6RollbackWhilePeerIsUnreachable` omits a wait for readiness | It fails under five mutations of T6 that were run |
| `TestCorruptWALIsRepairedFromPeers` restarts a third node | It fails if a failed read starts no repair* |
| `TestFlushFailsIfTwoNodesStopAtOnce` pauses a node first | It fails if one replica counts as a quorum* |
| The upgrade checker exempts a superseded process | `TestRandomFaults` fails if a finalization ignores the members' versions* |
| `runWithEachDamage` clears the disk caches | `TestDamagedObjectIsNamedByQueriesAndVerification` fails if a frame needs no checksum* |
| The simulated operator recreates an empty root | That hides an open bug, which `TestDeletedEmptyManifestIsRebuiltThroughAnyNode` shows |

## A bound without an assertion

An independent tester (a model) removed the bound on the keys of a merge of ties, and no test failed. An earlier test had required its 400, which the release of keys then
made unreachable. `TestTiesAreMergedFromBlocksWhoseOtherKeysExceedTheMemory` now measures the live heap at each read of a block. It grows by 4.8 MB, and by 18.9 MB without
the bound; the test allows 10.1 MB.

## What CI omits

CI only matches the texts of the mutations.

Its `-race` step skipped three tests. It now runs `TestLargestPagesOfOneTimestamp` (17 s on four cores), and the seeds 1 to 5 of `TestMetricsCountEachEntryOnce` (of 32) and of
`TestAggregationInPassesCountsEachEntryOnce` (of 6), which take 1.5 to 4.8 s each. Seed 0 of both, which takes up to 64 s, passed once with `-race`. All seeds run without it.

The `fastlz` tests skip on a CPU without AVX-512. `Encode` returns before its first vector instruction there, by the same variable, so no code that such a CPU can run goes untested.
The tests of `internal/block` then use another encoder. A pass on such a CPU says nothing about the assembly. On one with AVX-512, all four tests ran and passed.
