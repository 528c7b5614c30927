# `abandon-object` announced one flush for a pack

**Found by** an independent tester (a model), on storage.

**How it showed.** The command announced the loss of one flush, and lost the lines of all 10 flushes in a pack.

**Cause.** One fixed text described every level-0 object and deferred section.

**Fix.** It names the line count, the time range and the tenants from an intact copy of the footer, without the tenants whose manifests have their
sections. Without a footer, it says whether the object is a pack.

**Cost.** One read of each named tenant's manifest.

**Test.** `TestAbandonmentNamesAllLinesOfAPack`.
