# A start that never voted withdrew the stop markers

Found by two independent testers (models), on the operator's tools and on recorded histories.

**Symptom.** A cluster was scaled to zero. Its nodes started, and got SIGTERM again before they were ready. With the disks
discarded, every query got 503 until `declare-lost`, although every line was in the bucket. Restarting stopped ingesters with
`--roles querier` had the same effect.

**Cause.** Each registration withdraws the node's stop, and only a replica that had caught up wrote a new marker.

**Fix.** The registration keeps the withdrawn stop. A start that ends before it serves writes that stop again. A replica that
stops before its catch-up has cast no counted vote, so it extends its previous marker by the notices that it has stored since.
For a process without the ingester role, the withdrawn markers stay valid while it runs. A replica also saves that it started
after a marker, so a crash on that disk is not reported as a possible loss.

**Tests.** `TestStartThatNeverVotesKeepsTheStopMarkers`, `TestReplicaThatStopsBeforeItsCatchUpKeepsItsMarker`,
`TestStoppedIngestersThatRestartAsQueriersAreReplaced` and `TestCrashAfterAStartWithAMarkerIsNoPossibleLoss`. The simulation
sends SIGTERM during starts.

**Cost.** New fields in the registration and the state file. A start that is killed still counts as a crash.
