# A restore omits lines that outlived a shorter retention (fixed by b4d8a7ee)

**Found by** an independent tester (a model) of the [recorded expiries](restore-returns-expired-lines.md).

**How it shows.** Old lines are unpublished during an expiry, and the retention is then lengthened. A copy has the ledger of their
publication, but the root and marker from before it. Its restore omits them.

**Cause.** The restore applies a root's expiries to every level-0 object in a ledger, also to one that this root never covered.

**Failed attempt.** The restore kept an object's lines unless the root's sources named it or a later ID of its writer. Writers are
random, so IDs have no order across a restart. The Go tests of expiries in restores gave these results; no real cluster was run.

| Writers of the level-0 objects | Lines that never expired | Expired lines after a complete backup |
| --- | --- | --- |
| One | Kept | None |
| A new one each; another writer's ID counts as later | Still omitted | None |
| A new one each; another writer's ID counts as earlier | Kept | 189 and 6 return, in two tests |

So the rule only narrows the bug, or brings back the earlier one after a restart. By reading, it also returns expired lines after a
rebuild, which empties the sources, and does not protect lines that the copy has only in unlisted data objects.

**Not tried.** Each expiry could record the published IDs of the tenant's partitions. That changes the root's format, grows it with
each restart, and needs separate evidence for data objects.

**Test.** The case `restore` of `TestRootThatWasSetBackLosesNoEntryToItsExpiry` in `internal/storage/compactor` is expected to fail.
