# One corrupt level-0 object blocked every tenant of a restored cluster

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With one flipped bit in an unpublished level-0 object of a backup, a tenant with no line in it got 503 "still being
published" without end. The error named neither the object nor a next step.

**Cause.** The recovery of a restored ring ends only when the ledgers list every level-0 object.

**Fix.** `admin restore` decodes each level-0 object and names the corrupt ones. It defers the sections of an unpublished one, as a
publisher does for a damaged manifest, and lists the object in its ledger. The intact sections are then published, and only the
tenant of the corrupt one gets 503.

The recovery after `repair-ring --rebuild` had the same cause, and now does the same when its publication fails. A backup still repairs
the section: its whole level-0 object may be copied to the deferred key, or [to its own](restore-deleted-a-repaired-object.md).

`admin restore` [refuses to finish](restore-omitted-corrupt-lines.md) while an object has a corrupt footer, and names it.

**What remained**, until objects got a [copy of the footer](../../decisions/level0-footer-copy.md). After `repair-ring --rebuild`, a corrupt footer gives all tenants 503 until the object is restored or abandoned. The
bucket allows no other result: only the footer has the tenant IDs and the bounds of the sections, and a truncation removes it whole. Any
tenant may therefore have lines in the object, and serving one could omit them without an error. The error names `admin verify`. Notices that survive on the
nodes' disks could narrow that, which was not tried.

**Test.** `TestCorruptUnpublishedSectionOfACopyFailsOnlyItsTenant`, `TestCorruptPublishedObjectOfACopyFailsNoQuery` and
`TestCorruptSectionDelaysOnlyItsTenantInARecovery` in `internal/storage/compactor`. `TestCorruptFooterDelaysOnlyItsTenantsInARecovery`
covers the footer.
