# A node that returned after a deletion billed the deleted lines again

**Found by** an independent tester (a model), on usage. `ingested_bytes` rose from 265,160 to 530,320 without a push.

**Cause.** The node published its records again. Their first copies were gone, so nothing could recognize them as duplicates.

**Fix.** The root records the end of the removed timestamps. A publication below that end omits the entries that a retention or an
irrevocable deletion selects, unless the manifest still has them. A credit by the next sweep was rejected: a final row could precede it.
So was omitting all lines that a deletion selects: `tenant delete` would not bill the tenant's unpublished lines.

The first version relied on the root's expiries for retentions. The simulation then billed one line twice in 150 seeds. A pass with an
earlier cutoff lowers that record, so expiries now raise the end too.

A backdated import on four real nodes then lost 9% of its usage: lines were published after their own request became irrevocable, and below
the end of an earlier one. The root now also has the time of its last removal, and later requests are ignored. `tenant delete` replaces the
earlier requests, so it omitted the unpublished lines below that end. It now first publishes them, which delays it by up to 10 s if the
tenant has earlier deletions. Lines that miss that publication are omitted, and their row is `stale`.

**Cost.** Root format 5, from cluster version 2 on. A publication of lines below the end reads the settings, and decodes the objects
that a deletion overlaps, for at most 10 s in each attempt. A selected line that is published only after the removal is not billed.

**Before cluster version 2** a deletion recorded no end, so a returning node still billed its lines again. A root of format 4 that has ever
lost an object now counts as purged up to the present, and gets that range as its record with its first commit after the finalization. Until
then, each publication of such a tenant costs one conditional GET of the settings, its `tenant delete` first publishes, and lines that an
irrevocable request selects are omitted even if they precede its purge. If the settings are damaged in that period, the last read ones apply.

**Test.** `TestLateCopyOfLinesThatTheFirstClusterVersionHasRemovedCountsOnce`, `TestLateCopyOfRemovedLinesCountsOnce`, `TestLateCopyCountsOnceAfterAPassWithAnEarlierCutoff`,
`TestBackdatedLinesThatNoDeletionSelectsCount`, `TestBackdatedLinesThatArePublishedBeforeTheirOwnPurgeCount`,
`TestTenantDeletionBillsUnpublishedLinesThatPrecedeAnEarlierRemoval` and `TestRandomFaultsNeverBillALineTwice`.
