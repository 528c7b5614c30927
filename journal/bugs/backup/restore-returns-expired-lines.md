# The restore of a repeated backup returned expired lines

**Found by** an independent tester (a model), on the fix for [ledgers that are newer than the manifests](restore-trusted-newer-ledger.md).

**How it showed.** Backup, a shorter retention, `admin compact`, the former retention, and a second backup onto the same copy. The
original had 5 lines, and the restored cluster 105. Earlier releases return 5.

**Cause.** A restore publishes every stored level-0 object again, also those of earlier runs, and adopts unlisted data objects.

Nothing showed whether a manifest lacks their lines because they have expired, or because it is outdated.

**Fix.** A commit that expires entries records its cutoff and its time in the root. The restore removes the entries that are older than such a
cutoff, and had arrived by that time, from published level-0 objects, deferred sections and adopted copies. Old lines that were pushed
after the retention was lengthened are kept, and so are unpublished objects.

**Fault of the first fix**, found by an independent tester (a model) of that change. A pass keeps an object that also has unexpired lines, and a longer
retention makes its old lines live again. The record covered them, so a restore or a rebuild from an outdated root dropped them. Each commit now lowers
the cutoffs to the oldest listed timestamp (`TestRecordedExpiryCoversNoListedEntry`). Expired lines above that can return, which is the smaller harm. A root
that was copied between the expiry and the publication of such lines still covers them; they were then older than a confirmed retention.
The same change ends a second fault of that tester: after one expiry under clocks that were all a year ahead, the record covered every later line.
A later tester showed that again with an outdated root, so a record with a time in the future is now ignored, and a [rebuild](../storage/rebuild-returned-expired-lines.md) uses none.

**What remains (open).** Earlier releases recorded no expiry, so their copies have the same objects in both cases, and no fix is possible. The
restore keeps those lines, since dropping them could lose unexpired ones.

A root from between an expiry and a publication still covers that publication's old lines, if the copy's ledger is newer. The root cannot know
what was unpublished at its expiry. The fix stays, because the old bug was worse: it took only a complete backup, and returned lines that an operator
had deleted. This one takes an incomplete copy, and omits only lines whose deletion the operator had confirmed.

**Test.** `TestRepeatedBackupRestoresNoExpiredEntry` and `restore_expired_test.go` in `internal/storage/compactor`.
`TestRestoreReturnsNoEntryThatAnEarlierReleaseHasExpired` and the case `restore` of `TestRootThatWasSetBackLosesNoEntryToItsExpiry` are expected to fail.

**Cost.** One more field in a root of format 3. A restore reads each manifest and level-0 footer once more, and rewrites the affected objects in the copy.
