# A survivor did not copy the records that both lost replicas held

**Found by** the simulation, with seed 202976.

**How it showed.** Two replicas were declared lost, returned on empty disks, and copied the survivor's records. The survivor then
lost its disk too. Queries omitted those records, although two running replicas held them.

**Cause.** A replica copies no record that both of its peers hold, but queries read only the survivor of a lost partition.

**Fix.** A survivor copies every record that a lost replica offers. Queries [wait for that copy](survivor-read-before-its-copy.md).

**Tests.** `TestSurvivorCopiesTheRecordsThatBothLostReplicasHold`.
