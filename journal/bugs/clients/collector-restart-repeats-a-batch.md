# A restart of the Collector repeats up to 100 lines of each busy file (outside Ringlog)

**Found by** an independent tester (a model), on clients.

**Cause.** On SIGTERM, the file receiver of Collector 0.165.0 does not save the offset of a batch that it has queued. The second read has new timestamps: 900 of 600,000 lines were stored twice in ten restarts.

**Fix.** None is possible here, since the copies differ from the originals as new lines do. The documents claimed that a restart repeats nothing, and are corrected.

**Test.** `TestCoarseEntryThatIsResentInAnotherBatchIsKeptTwice` covers the limit.
