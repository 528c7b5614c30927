# A restore, a rebuild of the ring and declare-lost omitted a missing level-0 object

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The nodes stopped on SIGTERM, and one flushed object was missing from the bucket or from its copy. `verify --bucket`
named it. After `admin restore`, `repair-ring --rebuild` or `declare-lost`, queries answered 200 with 0 of 100 lines, and `verify` passed.
The same happened, also after the loss of all disks, if a failed publication had recorded the object in the marker of its ledger.

**Cause.** The publications of a recovery and of a lost partition covered what the bucket listed. The controller reads no registration of
a lost node, a rebuild forgets the partitions of the stop markers, and only `verify` and `abandon-object` read the marker's `missing` set.

**Fix.** Before they rebuild the ring, both commands add to that set each object of a stop marker that is neither stored nor published, and
print its key. Stop markers of retired partitions are ignored. The recovery, the publication of a stopped or lost partition, and a replica
that scans the bucket fail until the ledger or its marker lists every object of the set and of the partition's stop markers.

**Faults of the first fix**, found by an independent tester (a model) of that change. A restart withdrew the stop markers, although the registration still
had their notices, which are now read too (`TestNoticesOfAStopOutlastARestart`). An object that was lost after the command was omitted, so the set now gets
the stored ones as well (`TestRebuiltRingWaitsForAnObjectThatIsLostAfterTheRebuild`). A corrupt marker of a registration failed a restore, which now deletes those
first (`TestRestoreIgnoresACorruptMarkerOfARegistration`).

**Cost.** Nothing shows whose lines a missing object had, so all tenants of the recovery or the partition get 503 until an operator restores
or abandons it. An undecodable registration of a lost node must be deleted before its partitions are read. No format has changed.

**Test.** `TestRecoveryWaitsUntilAMissingObjectIsRestoredOrAbandoned` and `TestNoticeOfAStoredOrCollectedObjectDelaysNoRecovery` in
`internal/storage/compactor`, `TestRebuiltRingWaitsOnlyForTheMissingObjectOfAStopMarker` in `cmd/ringlog`, and
`TestDeclaringStoppedNodesLostOmitsNoMissingObject` in `test`.
