# A publication that outlasted two garbage collections never committed

**Found by** an independent tester (a model), on the core, by reading the code.

**How it showed.** With collections a minute apart, as with `--compaction-interval 5s`, and a publication that uploads for several
minutes, every attempt ended with "garbage collection has closed epoch". The lines stayed in their level-0 objects.

**Cause.** Each collection closed the epoch that was current before the previous one. A tenant's compaction excludes its
collection, but publishing runs on other nodes.

**Fix.** A background collection leaves an epoch open if it has an unreferenced object that is newer than all that the previous
collection saw. It compares only the bucket's modification times, and only to close fewer epochs, so safety still needs no clock.

A writer that finished no upload between two collections was still refused in every attempt, since it looks like one that has crashed. A
refused publication now repeats its merge in a later epoch, which outlasts twice as many collections as the refused attempt has seen, and at
most 1,024. A forced collection and a rebuild skip as many epochs, so they still refuse every transaction.

**Test.** `TestPublicationThatOutlastsManyCollectionsIsCommitted`, `TestPublicationThatUploadsNothingBetweenTwoCollectionsIsCommitted` and
`TestUploadsOfAStoppedWriterAreCollected` in `internal/storage/compactor`, and `TestExtendedTransactionOutlastsOnlyBackgroundCollections` in `internal/catalog`.

**Cost.** Garbage can stay for one more collection, and such a collection lists the tenant twice in full. A writer that pauses for so long
merges twice, and if its second attempt crashes, those uploads can stay for a day longer.
