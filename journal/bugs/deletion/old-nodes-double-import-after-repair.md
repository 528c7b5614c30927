# Old nodes double a resent import after a repair

**Found by** an independent tester (a model), reviewing [an earlier fix](repair-doubled-resent-import.md). Lines expire, the retention is lengthened, and 10 old
lines are imported. The settings' pages are lost, and the new binary runs `repair-settings --confirm`. A resend through a node of `b4d8a7ee` then gives
20 lines, also 15 s later and after a compaction. Either the settings' owner is not upgraded yet, or the cluster is rolled back right after the repair.
With an upgraded owner, the case passes. It is a regression of [the unchecked deletions](repair-deleted-unpublished-lines.md).

**Cause.** The previous release reads an unchecked deletion as an empty range, and exempts no push from it, so the resend gets another identity.
Only an upgraded owner of the settings finishes the check (`runDeletionChecker` in `internal/tenant/expiry_repair.go`).

**Fix.** The previous release exempts by the end of each range alone, once a push is within the union of all ranges. The stored list now begins with
a deletion that covers the unchecked ranges and matches no stream. Old nodes thus exempt resends, and delete nothing. The tester's script gives 10 lines in both cases.

**Cost.** Until the check is finished, old nodes treat that time range as one with a deletion.

**Test.** `TestRepairKeepsTheIdentityOfAnImportForThePreviousRelease`.
