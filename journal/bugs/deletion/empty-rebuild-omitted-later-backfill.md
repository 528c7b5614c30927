# The usage omitted a backfill after a rebuild that left the manifest empty

**Found by** an independent tester (a model), on billing. All objects of a tenant with a deletion were lost, its manifest was rebuilt, and a later backfill was not billed:
1,000,009 of 2,000,009 bytes.

**Cause.** The [measurement after a rebuild](rebuild-lost-backdated-usage.md) took a manifest without bytes for a tenant without a manifest, and was not stored.

**Fix.** It is omitted only if the counter was never reset either. On real processes, all bytes were billed (one run).

**Test.** `TestBackfillAfterARebuildThatEmptiesTheManifestCounts`.
