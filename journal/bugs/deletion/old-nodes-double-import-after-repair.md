# Old nodes double a resent import after a repair (open)

**Found by** an independent tester (a model), reviewing [an earlier fix](repair-doubled-resent-import.md). Lines expire, the retention is lengthened, and 10 old
lines are imported. The settings' pages are lost, and the new binary runs `repair-settings --confirm`. A resend through a node of `b4d8a7ee` then gives
20 lines, also 15 s later and after a compaction. Either the settings' owner is not upgraded yet, or the cluster is rolled back right after the repair.
With an upgraded owner, the case passes. It is a regression of [the unchecked deletions](repair-deleted-unpublished-lines.md).

**Cause.** The previous release reads an unchecked deletion as an empty range, and exempts no push from it, so the resend gets another identity.
Only an upgraded owner of the settings finishes the check (`runDeletionChecker` in `internal/tenant/expiry_repair.go`).

**Fix.** None was attempted, for lack of time. Lead: let any upgraded node finish the check, or the command itself if nodes run. That leaves the time until
the check ends, and a rollback before it. A full range is no fix: old nodes would then delete unpublished lines.

**Test.** `TestRepairKeepsTheIdentityOfAnImportForThePreviousRelease` is expected to fail. With an upgraded owner in that test, the bug does not show.
