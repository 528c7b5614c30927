# Replicas that are declared lost while they run can acknowledge a push (open)

**Found by** the maintainers, by reading, and then shown in the simulation.

**How it shows.** An operator declares two replicas lost that still run, but reach neither the bucket nor the survivor. A node with
an equally old ring gets their two votes and acknowledges a push. Queries read only the survivor, and omit those lines until it hears from them.

**Cause.** A declaration takes effect on a node only once that node reads it.

**What is fixed.** Once the survivor hears from either replica, [queries wait for its copy](survivor-read-before-its-copy.md).
`declare-lost` also [refuses a node with an outbound block](declare-lost-marked-a-running-node.md).

**Why the rest has no fix.** Take a network that separates the writer and two replicas from the bucket and the third replica. The three
see the same messages whether or not an operator has declared anything. Without a declaration, this is an outage of the bucket and of one node,
during which pushes must succeed. So they acknowledge in both histories. The other side sees the same messages whether the two
replicas run or are destroyed, and in the second case the declaration must end the 503s. A lease would close the gap only by stopping
pushes in every outage of the bucket and one node.

**Tests.** `TestLostReplicasWithAnOldRingAcknowledgeNoWriteThatQueriesOmit` is expected to fail.
