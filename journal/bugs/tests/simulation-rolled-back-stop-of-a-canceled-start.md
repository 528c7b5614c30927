# The simulation's operator overlooked a rolled-back stop

**Found by** a developer (a model), who ran 20,000 seeds of the simulation. The fault was in the simulated operator, and the product is unchanged.

**How it showed.** In seed 700385, the ring did not become stable after the faults: three partitions had no ready replica.

**Cause.** A node stopped with generation 1. Its next start wrote generation 2 to the registration, got SIGTERM before it had finished
registering, recorded the stop again, and did not return. The ring listed generation 2 from that stop. A fault then rolled the registration
back to the stop of generation 1. The peers, on empty disks, rightly refused a stop that was older than the generation that they had seen.
The node thus counted as crashed, which [needs an operator](../../../docs/guarantees.md#what-needs-an-operator).

The simulated operator handles that case. But it compared the registration only with the last generation whose registration had
finished, which was 1, and so saw no rollback.

**Fix.** It also compares the registration with the generation that the ring lists. As before, it acts only for a node that was scaled down,
after a fault has damaged the ring's objects, and after two minutes without a stable ring. No acknowledged entry is excused.

**Tests.** `TestRolledBackStopOfACanceledStartNeedsAnOperator` scripts the sequence, and fails without the fix. It shows that the cluster
recovers by itself without the rollback, and that both documented actions, a start of the node and `declare-lost`, recover it with the
acknowledged entry. The seed is in `TestRegressionSeeds`.
