# A publication that outlasted two garbage collections never committed

**Found by** an independent tester (a model), on the core, by reading the code.

**How it showed.** With collections a minute apart, as with `--compaction-interval 5s`, and a publication that uploads for several
minutes, every attempt ended with "garbage collection has closed epoch". The lines stayed in their level-0 objects.

**Cause.** Each collection closed the epoch that was current before the previous one. A tenant's compaction excludes its
collection, but publishing runs on other nodes.

**Fix.** A background collection leaves an epoch open if it has an unreferenced object that is newer than all that the previous
collection saw. It compares only the bucket's modification times, and only to close fewer epochs, so safety still needs no clock.

**Test.** `TestPublicationThatOutlastsManyCollectionsIsCommitted` and `TestUploadsOfAStoppedWriterAreCollected`.

**Cost.** Garbage can stay for one more collection, and such a collection lists the tenant twice in full.

**What remains (open).** A writer that finishes no upload between two collections starts again. In the bucket it looks like one that has crashed,
whose uploads must be collected, so a longer wait would only move the limit. A heartbeat of each transaction would tell them apart, and was not
tried. At the default interval the pause must exceed 15 minutes, and no line is lost.
`TestPublicationThatUploadsNothingBetweenTwoCollectionsIsCommitted` is expected to fail.
