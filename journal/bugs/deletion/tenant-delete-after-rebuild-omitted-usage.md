# `tenant delete` after a rebuild omitted unpublished lines from the usage

**Found by** an independent tester (a model), on billing. After the rebuild of a damaged manifest, 100 of 1,000,100 bytes were billed.

**Cause.** The deletion first published only if the settings had deletions. But the unknown expiry of a rebuilt root also counts as a removal.

**Fix.** It also publishes if the manifest has a removed range.

**Cost.** One read of the manifest. The deletion of a tenant with expired lines now also waits for the publication, for up to 10 s.

**Test.** `TestTenantDeletionPublishesIfOnlyTheManifestHasRemovals`.
