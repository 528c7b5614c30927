# Declaring the second failed node lost stopped queries

**Found by** an independent tester (a model), on recorded histories.

**How it showed.** C and then B were killed, and queries worked on A. After `declare-lost --node B`, they got 503, and new nodes got no partition.

**Cause.** A withdrew when its grantor was lost. One lost replica does not make a partition lost, so it had neither a quorum nor a survivor.

**Fix.** A stays in sync. It still withdraws if its copy is incomplete, so that it can ask C, or if C is lost too, since a lost partition has its own rules.

**Why it is safe.** A has every acknowledged record, and the only write quorum without A is B and C. A writer with the new ring does not ask B.
For one with an older ring, B still requires A, also after a restart (T23): the declaration releases B at its peers, and nobody at B.

**Tests.** `TestSurvivorAnswersQueriesAfterOnePeerIsDeclaredLost`, `TestLostGrantorAcknowledgesNothingWithoutTheSurvivor` and `TestRandomFaultsAroundASurvivor`.
`TestReplicaWithAnIncompleteCopyChangesItsLostGrantor` and `TestSurvivorOfALostPartitionIsNotInSync` cover the two withdrawals.

**Cost.** None.
