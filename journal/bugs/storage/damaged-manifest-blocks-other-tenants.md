# One tenant's damaged manifest blocked ring changes, and then failed all tenants

**Found by** two independent testers (models), on storage leads and on backups.

**Symptom.** One manifest was corrupt, and its tenant kept pushing. `remove-node` never finished. After the nodes were
replaced, or the ring was rebuilt, every tenant got 503.

**Cause.** A level-0 object entered its ledger only once every tenant's section was committed. Its notice kept the partition
from draining, and the recovery of a ring from finishing.

**Fix.** The publisher copies the section of such a tenant to `level0/deferred/`, records that in the tenant's version marker,
and writes the ledger. Only that tenant's queries fail, until its repaired manifest covers the deferred sections. That holds for
a rebuild, and for a root or page that an operator restores.

**Tests.** `TestDamagedManifestDelaysNoLevel0ObjectAndLosesNoSection`, `TestSectionThatIsDeferredAfterARebuildIsNotOmitted`.

**Cost.** One node lists a prefix about every 15 s. After a manifest is restored by hand, queries resume only once the deferred
sections are published. If a publication needs a missing page, all queries of that tenant fail, not only those of the page.
