# An extended audit object did not prove the descent of a backup

**Found by** an independent tester (a model), on deletions, by reading. It was not shown on real processes.

**Cause.** `--deletions-from` takes a shared object as proof that another cluster continues the restored one, and compared checksums.
Audit objects [now grow](../access/crash-lost-tenants-audit-entries.md), so such a proof could fail.

**Fix.** Their random key suffices.

**Cost.** None.

**Test.** `TestExtendedAuditObjectProvesDescent`.
