# The ring had no evidence outside its own prefix

**Found by** the simulation (seeds 1442, 15984, 20257, 25452 and 33206), and then documented as limits. An independent tester (a model), on
disks and membership, showed each on real processes.

**How it showed.**

- With `ring/` deleted before the first flush, three new nodes formed a ring, and answered 200 with 0 of 100 lines.
- After a rollback, `remove-node` wrote the lost version number again. Nodes held two rings with one version, and ring changes stopped.
- `repair-ring` wrote version 1000001 after repairs that had reached 2000001, so the nodes kept waiting.

**Cause.** Everything that recorded the ring's version lay under `ring/` or on disks, and versions were compared only by number.

**Fix.** `versions/ring/ring.json.gz` holds the latest version and the hash of its bytes. No process uses a version, or writes its
successor, before it is marked, and the marker accepts one hash for each number. Starts, edits and both repairs read it.
Comparing hashes in polls was rejected: it finds two rings only after nodes have used both.

**Tests.** `TestI10NewNodesFormNoRingInPlaceOfADeletedOne`, `TestI10RepeatedRingVersionIsRepaired`, `TestI10RebuildExceedsEveryEarlierRepair`,
`TestI10OperatorCannotEditARingThatWasRolledBack` and `TestI10OnlyTheFirstRingThatIsReadHasItsVersion`. The random faults damage the ring before the
first flush again, and their operator may repair it only once.

**Cost.** One more GET for each read of the ring, and one GET and one PUT for each write. An operator's command gets 503 until a rolled-back
ring is repaired. A bucket without the marker gets it from the first node that reads the ring.
