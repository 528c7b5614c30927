# A move whose copy ended before the nodes stopped lost lines without an error

**Found by** a developer (a model), by reading.

**How it showed.** The bucket was copied, the nodes published more lines and stopped, and `admin rebind` ran on the copy. The nodes
started on it, and answered 200 with 0 of those 100 lines.

**Cause.** The copy had the registration of the last start, so the directories were accepted. Their replicas had dropped the notices
of the published objects, so nothing missed them.

**Fix.** A replica's state has the IDs of the notices that were published last. At the first start under another authority, a node
exits unless the ledgers list them. `State.Published` could not serve, since it also has the IDs of records.

**What remains.** A copy that lacks only unpublished objects is accepted, and queries name those. One that lacks only a change of the
settings is not detected. If a ledger and its marker were both lost and rebuilt, and the partition has published nothing since, a
`rebind` is followed by a wrong refusal; the nodes then need empty directories.

**Test.** `TestMoveWhoseCopyEndedBeforeAPublicationIsRefused` in `test`. `TestMoveWhoseCopyLacksAChangeOfTheSettingsIsRefused`, in which a
revoked token returns, and `TestMoveAfterTheRebuildOfALostLedgerIsAccepted` in `internal/node` are expected to fail. No fix of either was tried.

**Cost.** A state file has one more optional key. The first start after a `rebind` reads the ledgers of the node's partitions.
