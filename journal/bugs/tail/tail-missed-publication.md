# A tail omitted lines that were published unseen

Two independent testers (models) found it. After its node was paused during a burst, a tail neither sent nor reported 158 of 263 lines. After
a pause and one failed read of a level-0 object, it omitted 10 of 50.

**Cause.** The tail skipped the manifest if it had listed all the manifest's `Sources`. Those name only the latest publications of each partition.
A partition has two publishers, so an old object that the tail knew could be published last, and remove the unseen ones from `Sources`. After a
failed read, the tail also forgot that it had listed an object only after a publication.

**Fix.** The root counts the IDs that commits add to `Sources`. `Manifest.ListSourcesSince` is complete only if the count has grown by the IDs that
it can name. Otherwise the tail replays from its position ([rules 2 and 3](../../decisions/tail-completeness.md)).

**Tests.** `TestFollowerFindsAPublicationThatALaterOneRemovedFromTheSources`, `TestFollowerFindsAPublicationAfterAFailedRead`.

**Cost.** The root has format 3, which earlier releases cannot read. Formats 1 and 2 are read, and rewritten by the next commit (`TestRootFormats`).
A tail replays about a minute of data after each garbage collection of its tenant, because it cannot tell a new epoch from a rebuild.
