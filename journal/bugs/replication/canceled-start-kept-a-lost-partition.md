# A canceled start of an absent survivor kept a lost partition in the ring

**Found by** an independent tester (a model), by reading the fixes for the ring, and then shown in the simulation.

**How it showed.** A node had stopped and was marked down. A start of it was canceled, and its two peers were declared lost. The
partition was never retired, so its queries failed until the node ran again.

**Cause.** The survivor's stop counts only with the generation that the ring lists. The canceled start raised its generation, and the
controller recorded new generations only for serving nodes.

**Fix.** It also records that of a stopped node that is down.

**Tests.** `TestLostPartitionIsRetiredAfterACanceledStartOfItsAbsentSurvivor`.
