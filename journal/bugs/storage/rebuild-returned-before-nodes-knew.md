# A rebuild returned before the other nodes knew of it

**Found by** a developer (a model): `TestT3RebuildReplacesTheCopiesOfTheRoot` failed once one more bucket request had shifted the simulation's timing.

**Cause.** A rebuild, an abandonment and the end of a deferral invalidate cached manifests by a new ring version. Other nodes learned that only from the controller, some
seconds later. Until then, a query through them could omit the recovered lines after the command had succeeded. The test waits one second, and had passed by the phase of the polls.

**Fix.** The node polls all serving nodes with the new version, which makes them load it, before the command returns. The simulation's node does the same.
A node that does not answer within 1.5 s still learns it from the controller.

**Test.** `TestAdvancedRingVersionIsKnownToAllNodes`, which failed without the fix. The simulation's test is unchanged.
