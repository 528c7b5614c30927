# Lines far in the future were omitted after a loss

**Found by** an independent tester (a model), on storage and clocks.

**How it showed.** Lines were accepted while the store's clock was 3 days ahead. After the clock was repaired and the ring rebuilt,
a query of the two hours around them answered 200 with 0 of 100 lines. `declare-lost` and a start on empty disks had the same effect in the simulation.

**Cause.** A query reads no manifest for a range after `published_through`. When the replicas' watermarks were lost, that bound was set to
the present time plus a day, which assumes that no clock was ever wrong by more.

**Fix.** Before it retires a lost partition or ends a recovery, the controller reads the root of every manifest, and raises the bound to their latest timestamp.
A replica that catches up after the loss of two disks does the same for the tenants of its partition.

**Test.** `TestT3EntryBeyondTheFutureBoundIsReadAfterALoss`.

**Cost.** One GET for each tenant, for each such retirement or recovery. Such a catch-up, which includes a start after scaling to zero, lists
`manifests/` and reads one root for each tenant of the partition.
