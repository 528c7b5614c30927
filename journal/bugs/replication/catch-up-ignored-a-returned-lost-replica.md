# A catch-up ignored a lost replica that had returned

**Found by** the simulation, with seed 402244.

**How it showed.** Two replicas were declared lost and returned, and one of them copied the survivor's records. The survivor lost its
disk, and became ready a second after its start, without those records. They were then on one disk only.

**Cause.** A catch-up never waited for a lost peer, so the answer of the other peer ended it.

**Fix.** A replica that has lost its disk waits for a lost peer that it hears, or that has restarted and that the other peer hears.
The timeout is the one that a complete disk gives any peer: 10 s of silence, or 20 s in all.

**Tests.** `TestEmptyDiskWaitsForARunningLostPeerUntilTheTimeout`, and the seed in `TestRegressionSeeds`.

**Cost.** Beside a lost replica that runs but does not supply its records, a start on a new disk takes up to 20 s longer. The summary has a new field.
