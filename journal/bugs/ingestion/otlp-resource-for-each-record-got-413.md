# An OTLP export with one resource for each record got 413

**Found by** an independent tester (a model), on clients.

**How it showed.** An export of 25 MiB, with 8,192 resources of 50 attributes, got 413 with the limit of 40 MiB. OTLP clients do not retry that.

**Cause.** The key, name and value of each resource attribute stayed in the decoder's storage, besides each entry's copy, and counted toward
the limit on expansion.

**Fix.** Inherited attributes have a buffer of their own, which the next resource or scope reuses.

**Test.** `TestExportWithOneResourceForEachRecordIsStoredWhole` in `internal/push`.

**Cost.** None.
