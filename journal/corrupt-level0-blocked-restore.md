# One corrupt level-0 object blocked every tenant of a restored cluster

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With one flipped bit in an unpublished level-0 object of a backup, a tenant with no line in it got 503 "still being
published" without end. The error named neither the object nor a next step.

**Cause.** The recovery of a restored ring ends only when the ledgers list every level-0 object.

**Fix.** `admin restore` decodes each level-0 object and names the corrupt ones. It defers the sections of an unpublished one, as a
publisher does for a damaged manifest, and lists the object in its ledger. The intact sections are then published, and only the
tenant of the corrupt one gets 503.

**What remains.** A corrupt footer hides which tenants are affected, so all get 503 until the object is restored or abandoned. So
they do for any corrupt unpublished object after `repair-ring --rebuild`, where a deferral would prevent its repair from a backup. The
error now says that `admin verify` names the cause.

**Test.** `TestCorruptUnpublishedSectionOfACopyFailsOnlyItsTenant` and `TestCorruptPublishedObjectOfACopyFailsNoQuery` in
`internal/storage/compactor`.
