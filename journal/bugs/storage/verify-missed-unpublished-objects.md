# `admin verify --bucket` missed a lost level-0 object of running nodes (partly open)

**Found by** the developers (models), as a documented limit, and reproduced by an independent tester (a model).

**How it showed.** An unpublished level-0 object was deleted. Queries failed, and its publication failed again and again. `verify --bucket` reported no
problem for as long as the replicas ran, and also after they had crashed.

**Cause.** Only the replicas' notices show that the object must exist. A gap in a writer's sequences may also be a failed flush, and a lost last object leaves no gap.

**Fix.** A publication that does not find an object names it in the version marker of its ledger. `verify` then reports it in both forms, also on a
backup, until it is restored or abandoned.

**Left.** Until its first publication, after at most `--publish-interval`, the bucket without the object equals one in which that flush has failed. No reader of the bucket can tell
them apart. Two ways around that were rejected:

- Asking the ring's nodes gives false problems on a backup, whose ring names the original's nodes, and still misses crashed ones.
- Recording each flush in a second object before its notice would make every flush depend on a conditional PUT, and a corrupt record would stop the flushes.

An independent tester (a model), on this fix, found that the rebuild of a ledger whose marker is corrupt forgot the named objects, since only the marker
has them. The rebuild now asks the replicas for their notices, and names the missing objects again.

**Tests.** `TestVerificationWithoutReplicasReportsAnObjectThatAPublicationHasMissed` and
`TestVerificationWithoutReplicasReportsAMissingObjectAfterTheRebuildOfItsMarker`. `TestVerificationWithoutReplicasDetectsAMissingLevel0Object` is an expected
failure for what is left.

**Cost.** One more field in a marker of format 2. A failed publication reads one byte of each object that has failed.
