# One node's full disk stopped publishing and `remove-node`

Found by an independent tester (a model), on recorded histories.

**Symptom.** Another program filled one node's disk. `admin compact` and `remove-node --wait` then never finished.

**Cause.** Replicas leave publishing to the first-ranked peer that has a notice and is not failing. The full node had an old
notice that it could not drop, and could not store the new ones. That counted as no failure.

**Fix.** For 3 s after a failed write of a notice or of its state, a replica reports its publishing as failing.

**Test.** `TestPeerWithAFullDiskDoesNotBlockPublishing`.

**Cost.** The full node may publish an object that a peer publishes too, which stores nothing twice.
