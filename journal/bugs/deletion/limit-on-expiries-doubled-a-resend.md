# Two edits of a long `retention_stream` doubled a resent backfill

**Found by** an independent tester (a model), on the history of requests. 10 backfilled lines were resent after two edits of 32 rules for other streams, and became 20.

**Cause.** The identity of a backfilled line depends on the deletion of the expiry in whose range it lies. Each edit added a deletion for every rule, and the limit
of 64 dropped the oldest, whatever depended on it.

**Fix.** At the limit, a change first removes the oldest deletions in whose range no line is stored, but none of all streams, which may hide a previous owner's lines.
If that makes no room, the new deletion is omitted, which can only let a late copy of expired lines return.

**Cost.** At the limit, the change takes one more commit, and searches the manifest once for each examined deletion.

**Second find, by reading.** The first backfill into such a range could be pushed between that search and the commit, and its resend was then stored again. So a deletion
is now removed only after the longest retention has passed its range, since pushes are then rejected. Until then, a tenant at the limit gets no new deletion.

The omission was [a bug too](limit-on-expiries-returned-expired-lines.md), and is gone. An independent tester has since shown the second find on processes: 200 lines
became 350 before that fix, and stayed 200 after it.

**Test.** `TestLimitOnDeletionsRemovesNoneWithStoredEntries`.
