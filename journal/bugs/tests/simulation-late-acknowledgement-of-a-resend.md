# The simulation expected copies on disks that it had destroyed

**Found by** a developer (a model), who ran 20,000 seeds of the simulation. The fault was in the checker, and the product is unchanged.

**How it showed.** Seed 715376 failed with "acknowledged entry 3 of partition 3 has 0 copies".

**Cause.** Partition 4 acknowledged the entry, and the client resent it to partition 3. At 7.0 s a fault destroyed all three disks of
partition 3. Their replies were still in the network, and arrived at 13.4 s. The copies of the resend fall under
[Two lost disks](../../../docs/guarantees.md#limits). The entry itself survived on the fourth node, in partition 4, so the checker rightly did not
mark it as losable. But it counts copies in the partition of the latest acknowledgement, which the late replies changed to 3.

**Fix.** The fault records each partition in which it destroys all copies of an entry, if they were a quorum. An attempt that was in
flight then does not replace an earlier acknowledgement. The entry is not excused: every query must return it, and the earlier partition
must keep two copies. A first acknowledgement, and a resend with a surviving copy, are checked as before.

**Tests.** `TestEntrySurvivesTheLossOfAllCopiesOfItsResend` scripts the sequence, and fails with the same message without the fix. It also
deletes the earlier copies, and requires that the checker reports that. `TestResendWithASurvivingCopyIsChecked` covers the loss of one
or two of the three copies. The seed is in `TestRegressionSeeds`.
