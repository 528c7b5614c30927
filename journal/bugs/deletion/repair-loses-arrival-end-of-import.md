# A repair of the settings can double a resent import (open)

**Found by** an independent tester (a model), reviewing [an earlier fix](repair-doubled-resent-import.md). Lines expire, the retention is lengthened, and 10 old
lines are imported. After the loss of the settings' pages and `repair-settings --confirm`, a resend gives 20 lines in two cases. `b4d8a7ee` has both.

**Cause.** The identity of an import includes the `arrival_end` of the deletion that the longer retention stored. Only the lost page had that deletion,
and the repair derives it from the manifest's record of the expiry.

- Any line has expired under the longer retention, as in every running tenant. `addExpiries` (`internal/catalog/expiry.go`) has then replaced the record.
- The expiry was that of a stream retention. `appendNewDeletions` (`internal/tenant/expired.go`) raised its `arrival_end` to the time of the change,
  but `addUncheckedDeletions` restores the value of the manifest.

**Fix.** None was attempted, for lack of time. Lead: store the deletions of each longer retention in the manifest too, and restore those. That is
a new stored field, which needs a cluster version.

**Test.** `TestRepairKeepsTheIdentityOfAnImport` is expected to fail in both cases. It replaces the manifest by a stub, which such a fix must extend.
