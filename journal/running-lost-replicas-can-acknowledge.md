# Replicas that are declared lost while they run can acknowledge a push (open)

**Found by** the maintainers, by reading, and then shown in the simulation.

**How it shows.** An operator declares two replicas lost that still run, but reach neither the bucket nor the survivor. A node with
an equally old ring gets their two votes and acknowledges a push. Queries read only the survivor, and omit those lines until it can copy them.

**Cause.** A declaration takes effect on a node only once that node reads it.

**Why it stays.** From inside, this is an outage of the bucket and one node, during which pushes must succeed. A lease would stop
pushes in every such outage. `declare-lost` refuses a node that it can reach, and the documentation says to stop the node first.

**Tests.** `TestLostReplicasWithAnOldRingAcknowledgeNoWriteThatQueriesOmit` is expected to fail.
