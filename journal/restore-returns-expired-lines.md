# The restore of a repeated backup returns expired lines (open)

**Found by** an independent tester (a model), on the fix for [ledgers that are newer than the manifests](restore-trusted-newer-ledger.md).

**How it shows.** Backup, a shorter retention, `admin compact`, the former retention, and a second backup onto the same copy. The
original has 5 lines, and the restored cluster 105. Earlier releases return 5.

**Cause.** A restore publishes every stored level-0 object again, also those of earlier runs, and adopts unlisted data objects.

**Why it stays.** A copy has the same objects in two cases: the manifest lacks the lines because they expired, or because it is older
than the ledger. Neither records what would tell them apart, and the times of a copy's objects are those of the copying. A root would
have to record its expiries, and a publication apply them; that was not attempted. Undoing the fix would lose unexpired lines without
an error, which is worse.

**Test.** `TestRepeatedBackupRestoresNoExpiredEntry` in `internal/storage/compactor` is expected to fail.
