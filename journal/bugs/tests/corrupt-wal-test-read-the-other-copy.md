# The test of a corrupt WAL could read only the other copy

**Found by** a developer (a model), who repeated all tests on a busy machine.

**How it showed.** `TestCorruptWALIsRepairedFromPeers/sealed_segment` once waited in vain for a repair. The node had read no
damaged record in a minute of exact answers.

**Cause.** A node finds damage in a sealed segment by reading it, and a query reads a record from the holder of the lowest rank.
The order of concurrent pushes decides which records the test overwrites, and all of them can be in partitions in which the other
holder comes first.

**Fix.** The test pauses the other holder until the node has read a damaged record. Its assertions are unchanged.

**Tests.** That test, also with the first query left out, so that only the pause can reveal the damage.
