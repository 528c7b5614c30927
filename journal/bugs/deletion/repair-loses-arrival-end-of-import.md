# A repair of the settings can double a resent import

**Found by** an independent tester (a model), reviewing [an earlier fix](repair-doubled-resent-import.md). Lines expire, the retention is lengthened, and 10 old
lines are imported. After the loss of the settings' pages and `repair-settings --confirm`, a resend gives 20 lines in two cases. `b4d8a7ee` has both.

**Cause.** The identity of an import includes the `arrival_end` of the deletion that the longer retention stored. Only the lost page had that deletion,
and the repair derives it from the manifest's record of the expiry.

- Any line has expired under the longer retention, as in every running tenant. `addExpiries` (`internal/catalog/expiry.go`) has then replaced the record.
- The expiry was that of a stream retention. `appendNewDeletions` (`internal/tenant/expired.go`) raised its `arrival_end` to the time of the change,
  but `addUncheckedDeletions` restores the value of the manifest.

**Fix.** From cluster version 2, the settings' owner copies all such deletions to `cluster/expired-lines` in the background. A repair takes those of a
missing or older page from it. The tester's script gives 10 lines in both cases.

**Cost.** One more object, which is written after each change of these deletions, and one GET when a node first owns the settings.

**Remains.** The repair derives the deletions as before if that object is lost too, if the page is lost before the owner has copied a change, and before `finalize-upgrade`.

These fixes for the last case were rejected by reading; none was built:

| Design | Problem |
| --- | --- |
| Write the copy at cluster version 1 | An owner of `b4d8a7ee` does not update it, also after a rollback. A repair would restore deletions that later changes have replaced |
| Keep the replaced record in the manifest | `b4d8a7ee` replaces it when it compacts, and no record has the `arrival_end` of a stream retention |
| Derive it from a stored entry | The resend delay shows it only for an entry that arrived before it. The origin is mixed with the hash of a push that is gone |

**Tests.** `TestRepairKeepsTheIdentityOfAnImport`, `TestRepairPrefersAPageToAnOlderCopyOfItsDeletions`, `TestOwnerReplacesACopyOfLaterSettings`.
`TestRepairBeforeTheFinalizationKeepsTheIdentityOfAnImport` is expected to fail.
