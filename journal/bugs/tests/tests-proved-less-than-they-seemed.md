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

## What CI omits

CI is unchanged. It only matches the texts of the mutations, and skips the `fastlz` tests on a CPU without AVX-512.
Its `-race` step skips three slow tests. Run once with `-race`, these passed: `TestLargestPagesOfOneTimestamp` (24 s), and the seeds 0 and 1 of
`TestMetricsCountEachEntryOnce` (of 32) and of `TestAggregationInPassesCountsEachEntryOnce` (of 6), with up to 64 s for one seed.
