# A restore trusted a ledger that was newer than the manifests

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A restored cluster answered 200 with 100 of 200 lines, `verify` exited with 0, and the level-0 object with the
other lines was deleted. It took a backup that was copied back over the original, or a replica that had the ledger of a
publication but not yet its manifest.

**Cause.** The recovery published only the level-0 objects that no ledger listed. A ledger proves that the manifests cover an
object only if it was copied before them, and nothing in a copy shows that order.

**Fix.** `admin restore` removes every intact stored level-0 object from its ledger and the ledger's marker, so the nodes publish it
again. That also repairs a corrupt or outdated ledger. A replica that lacks both the data objects and the level-0 object cannot be
completed, so `docs/backup.md` requires a replica that has caught up.

The documented backup also used `aws s3 sync` for ledgers and manifests. The tester suspected, and a run of the AWS CLI confirmed, that
a repeated `sync` to a directory skips a changed object of the same size. The steps now copy those prefixes with `cp --recursive`,
which copied it. A restore [completes such a manifest](restore-trusted-outdated-manifest.md).

**Test.** `TestCopyKeepsEveryEntryWhateverTheAgeOfItsLedger` and `TestCorruptLedgerOfACopyIsRebuilt` in `internal/storage/compactor`.

**Cost.** The command reads all of `level0/`, and the recovery publishes it all. It must first
[remove the expired lines](restore-returns-expired-lines.md).
