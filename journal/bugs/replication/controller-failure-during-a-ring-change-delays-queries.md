# A controller that fails during a ring change delays queries (open)

**Found by** an independent tester (a model), as a gap in [the wait for new partitions](new-partition-had-no-survivor.md).

**How it shows.** One node is dead, and another joins. The controller fails in the 3 s for which the placement is pending. Queries get 503 for 10 to 13 s. No answer is wrong.

**Cause.** Queries read the partitions of a pending placement (I2), one of which now has neither a quorum nor a survivor. Only the next controller abandons it, once the lease has expired.

**Fixes that were considered, and not tried.**

- A query could skip such a partition if the bucket shows that the placement is still pending. That changes the read set, on which I2 rests, and needs a run of the model.
- Any node could abandon the placement. Nodes would then edit the ring on their own view of a failure, and one with a cut link could stop every ring change.

**Tests.** `TestQueriesContinueIfTheControllerFailsDuringARingChange` is expected to fail.
