# Abandoning a corrupt deferred section did not end its tenant's 503

**Found by** an independent tester (a model), on the fix that defers corrupt sections.

**How it showed.** After a restore and the documented `abandon-object`, the tenant got 503 until `admin rebuild`.

**Cause.** A restore or a rebuild records a deferral in the marker. Only the publication of deferred sections covered it, and that
finds tenants by their stored sections, of which the abandonment had deleted the last.

**Fix.** The abandonment covers the deferral if no section remains. If the node crashes just before, the 503 names the rebuild that ends it.

**Test.** `TestAbandoningTheCorruptSectionOfACopyResumesQueries` in `internal/storage/compactor`.
