# An earlier publication counted for a later loss

**Found by** two independent testers (models), on the operator's tools and on storage.

**How it showed.** A controller that had once published for a partition's stop markers retired it without publishing when it was
later declared lost: 200 with 50 of 100 flushed lines, on a healthy ring. A second `repair-ring --rebuild` during a recovery ended
the same way, with 100 of 200 lines.

**Cause.** The controller remembered only that some publication of the partition, or of all partitions, had finished.

**Fix.** Each publication carries the state that was observed before it was requested, and counts only for that state: the lost
replicas and the survivor's generation, or the ring version. A recovery publishes once at its start, and again after every node has
reported that it holds nothing, since a node may flush between the two and then stop.

**Tests.** `TestI8EarlierPublicationDoesNotRetireALostPartition` and `TestI8SecondRebuildNeedsItsOwnPublication`.

**Cost.** A recovery lists `level0/` a second time.
