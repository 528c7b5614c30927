# No node started on a backup during which the settings changed twice

**Found by** an independent tester (a model), on backups.

**How it showed.** All nodes of the restored copy waited with `settings/root.json has version 1, but version 2 of it existed`.

**Cause.** The last pass of a backup copies pages that are newer than the copied root, and such a page counts as proof of a newer
root. The root's own pages may be gone by then, too.

**Fix.** `admin restore` writes a new root: from the copied root's pages if all are there, and otherwise from the newest page of
each index. Mixing old and new pages could give a retention that never applied. If some index has no page of at least the root's
version, it refuses and names `repair-settings`. This also restores backups that 7bdbd10 took.

**Tests.** `TestCopyWithPagesOfLaterVersionsIsCompleted`, `TestCopyWithoutAnyVersionOfAPageIsRefused`.

**Follow-up.** An independent tester (a model), on this fix, found that a page that an earlier backup had left could revive a
removed override, and so delete lines. Pages that are not newer than the root count only if it names them.
`TestCompletedCopyIgnoresAPageThatItsRootHasDropped`.
