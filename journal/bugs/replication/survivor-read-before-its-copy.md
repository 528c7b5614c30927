# A survivor was read before it had copied the records of lost replicas

**Found by** the simulation, with seed 300240.

**How it showed.** Two replicas lost their disks, were declared lost, returned, and copied the survivor's records. The survivor then
lost its disk. For some seconds after its start, queries answered 200 without lines that two running replicas held. Later queries had them.

**Cause.** A query of a lost partition reads only the survivor, ready or not, because a survivor whose peers are gone never
catches up. The copy from the lost replicas ran beside the queries. The model was right, and is unchanged.

**Fix.** A survivor refuses the listing while a peer's last summary has a record or notice that it lacks, or while a peer has not
answered since the survivor's start. A peer that has been silent for 10 s is ignored, since the operator has given up what it holds.
The reader's ring decides that the partition is lost, so the rule also holds on a survivor that has not read the declaration.

**Tests.** `TestI8SurvivorWithANewDiskIsReadAfterItsCopyFromLostReplicas`, `TestI8SurvivorIsNotReadWithoutARecordThatLostReplicasOffer`,
`TestSurvivorWithANewDiskIsReadIfTheLostReplicasStaySilent`, and the seed in `TestRegressionSeeds`.

**Cost.** Queries of a lost partition get 503 for up to 10 s after a start of its survivor, and while the survivor hears from a lost
replica whose records it cannot fetch. The error names the node to stop. The list request has a new field.
