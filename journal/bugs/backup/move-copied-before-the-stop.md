# A move whose copy ended before the nodes stopped lost lines without an error

**Found by** a developer (a model), by reading.

**How it showed.** The bucket was copied, the nodes published more lines and stopped, and `admin rebind` ran on the copy. The nodes
started on it, and answered 200 with 0 of those 100 lines.

**Cause.** The copy had the registration of the last start, so the directories were accepted. Their replicas had dropped the notices
of the published objects, so nothing missed them.

**Fix.** A replica's state has the IDs of the notices that were published last. At the first start under another authority, a node
exits unless the ledgers list them. `State.Published` could not serve, since it also has the IDs of records.

**Faults of that fix**, found by reading:

| Fault | Correction |
| --- | --- |
| A copy that lacked only a change of the settings was accepted, so a revoked token worked again | [`admin rebind` compares the copy with the former bucket](incomplete-move-refused-by-some-nodes.md). The nodes' check now matters only if it cannot. |
| A ledger that was lost with its marker and rebuilt lacks its earlier IDs, so a node refused a complete copy | Only a rebuild writes an empty ledger, so the check takes that for no evidence. A node that was down from before the loss until after later publications and the move is still refused, and needs an empty directory. |

**Test.** `TestMoveWhoseCopyEndedBeforeAPublicationIsRefused` in `test`, the case `revocation` of `TestIncompleteMoveIsRefusedBeforeAnyNodeStarts`
in `cmd/ringlog`, and `TestMoveAfterTheRebuildOfALostLedgerIsAccepted` in `internal/node`.
`TestMoveWithoutAComparisonKeepsTheLastChangeOfTheSettings` is expected to fail: nothing in the copy or a data directory shows that change.

**Cost.** A state file has one more optional key. The first start after a `rebind` reads the ledgers of the node's partitions.
