# A rebuilt ledger reports collected objects as missing

**Found by** an independent tester (a model) of commits b1fe50d and da19564.

**How it showed.** After a graceful restart, a compaction, the loss of a ledger and its version marker, and `admin rebuild`,
`verify --bucket` names level-0 objects that were published and collected. After a restore, all tenants get 503. No line is lost. The
blocked restore is a regression of b1fe50d. The tester reports that for a backup of 7bdbd10, the loss of the ledger alone suffices.

**Cause.** A registration keeps the notices of its latest withdrawn stop until the next stop, and so does `ingesterStorage`. Only the
ledger and its marker show that those objects were published. `rebuild`, `verify` and `restore` compare the notices with the empty ledger.

**Options.**

- Ignore notices if the ledger exists and is empty. Tried in `SelectUnpublished`, for all notices: the recovery then also succeeds
  without an object that was never published. A restriction to withdrawn notices would not help, since that object's notice is withdrawn
  too. The rebuilt ledger is equal in both cases, so this brings back [a wrong answer](../replication/recovery-omitted-a-missing-object.md).
- Prune published notices from the registration and from `ingesterStorage` while the ledger is intact.
  It was not tried: it adds a background writer of the registration, which runs beside takeovers, stops and rollbacks.
  It does not help existing backups. A backup copies `ring/` after the ledgers, so pruning must not remove evidence that such a copy needs.
- Ask the replicas for `State.Published`. That set forgets old IDs, and a stop may be months ago.
- Ask the replicas which notices they hold. Chosen.

**Fix.** If all three replicas have caught up, the rebuild lists each object of their last stops of which none holds a notice. One that is
still stored is published again first, because its deletion may be queued. A quorum would be unsafe: the third replica may hold the only
notice, and would make its peers drop the records. The rebuild also lists each replica's last publication, which a start after a move
compares with any ledger that is not empty.

**Limit.** Without three ready replicas, a collected and a missing object leave the same bucket, so the recovery still waits for
`admin abandon-object`.

**Test.** `TestRestoreAfterALedgerRebuildIgnoresACollectedObject` and `TestRestoreAfterALedgerRebuildWaitsForAnUnpublishedObject` in
`cmd/ringlog` had equal buckets and opposite expectations, so both now supply the replicas' reports.
`TestRebuiltLedgerLacksOnlyTheUnpublishedObjectOfAnEarlierStop` in `test` has both kinds of object on real processes.
