# A start that failed at its first ring lost or falsified the stop markers

**Found by** an independent tester (a model), by reading the fixes for stops.

**How it showed.** If the write that ties the disk to the ring failed, the node exited without restoring the stop that it had
withdrawn, so it counted as crashed. With a SIGTERM at the same time it recorded an empty stop, which marked its partitions as
never used, even those with unflushed records.

**Cause.** The error surfaced only after the start had counted as complete. And a stop without a ring inherited the first
generation of the withdrawn stop, but not its next partition ID.

**Fix.** That error ends the start. A process that has had no ring records the withdrawn stop again.

**Tests.** `TestStartThatFailsAtItsFirstRingRestoresTheStopMarkers` and `TestStopWithoutARingKeepsThePreviousMarkers`.
