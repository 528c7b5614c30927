# A rebuilt ledger reports collected objects as missing (open)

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
- Prune published notices from the registration and from `ingesterStorage` while the ledger is intact. This is probably the right fix.
  It was not tried, for lack of time: it adds a background writer of the registration, which runs beside takeovers, stops and rollbacks.
  It does not help existing backups. A backup copies `ring/` after the ledgers, so pruning must not remove evidence that such a copy needs.

**Workaround.** Run `admin abandon-object KEY --confirm` for each level-0 object that `admin verify` names. With three real nodes, one run
did so before the restore and one after it. Both returned all 80 lines, and `verify` passed. It gives up the lines of an object that
was really never published.

**Test.** In `cmd/ringlog`, `TestRestoreAfterALedgerRebuildIgnoresACollectedObject` is expected to fail. It runs no node, so a fix that
prunes must add that step after the publication. `TestRestoreAfterALedgerRebuildWaitsForAnUnpublishedObject` passes, and fails with the first option.
