# An old disk brought back deleted lines after their query was erased

**Found by** an independent tester (a model), on four nodes with a delay of 1 s instead of a day.

**How it showed.** A node was killed and replaced, and joined again on an empty disk. A request was processed, and its query erased. The node then
got its old disk back. It published that WAL, and every node returned the deleted lines for good.

**Cause.** The erasure took "every node of the ring is serving" for "no other disk exists". A retired replica uploads whatever it holds, and had relied on the query as a filter.

**Options.** Keeping the query after any change of a disk would miss a snapshot, which the cluster learns of only at its return. A deletion of all earlier arrivals would hide the other lines.

**Fix.** A retired replica drops each record that overlaps an erased request of its tenant, and has arrived before that request was clean. The ring was whole a day later, so
the record's other lines are in the bucket.

**Cost.** Such a disk no longer recovers those records if their partition was declared lost before the erasure. The node logs how many it drops.

**Tests.** `TestDiskThatReturnsAfterTheQueryWasErasedBringsBackNoDeletedLine`, `TestOnlyTheArrivalMakesARecordObsolete`.
