# An unreadable WAL segment ended every start

Found by an independent tester (a model), on storage.

**Symptom.** Reads of one segment failed with `EIO`. Every start exited, although the peers held all records.

**Cause.** Recovery handled wrong checksums, and returned every other error.

**Fix.** After four failed reads, the start skips the segment, keeps its files, and catches up from both peers. The error may be
transient, and the file may hold the last copy of a record. So while a peer has lost its disk or skipped a segment too, neither
replica catches up, and queries get 503 until the operator restarts the node with the file readable or deleted.

**Tests.** `TestUnreadableSegmentIsSkippedAndKept` and `TestReplicaWithUnreadableFilesCatchesUpOnlyFromCompletePeers`.

**Cost.** Each start needs both peers while the file stays unreadable.
