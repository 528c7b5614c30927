# An import repeated lines

**Found by** two independent testers (models), on clients and from public reports.

| Input | Cause |
| --- | --- |
| A complete export after an incomplete one, with one late line | Batches ended by size, so the line changed the content hash of every later one |
| Two concatenated exports, beside an agent's lines | A batch that overlapped earlier ones got a key, which replaced the identity of its entries with a fine clock |
| Lines whose detected level differs from the one that origins imply | The import sent the level as the client's |

**Fix.** Exports have version 2, and are imported through `/import/push`, which uses no content hash. All entries of a stream and timestamp share a push, so their occurrence
tells them apart. A stream with a fine clock has the origins of an agent's push, and a level that the server detects anyway does not count. Other streams have the export's source as their origin, so
that equal lines of two sources are both kept. Ending batches at a hash of the timestamp needs no endpoint, but a late line would still repeat its batch.

**Cost.** Earlier releases refuse the files and the endpoint. Exports of version 1 and rows without a header keep their pushes, since a repeated import would otherwise store them twice. Their repetitions
now fail the verification. So do those of a filter that divides a timestamp with more than a push, or a fine one with explicit levels.
A review found [four more bugs](import-identity-regressions.md).

**Tests.** `TestImportsOfRandomCutsAndConcatenationsStoreEachLineOnce`, `TestImportKeepsEqualLinesOfTwoSources`, `TestIdentitiesOfImportedEntriesArePartOfTheFormat`. The first one found a
mistake in the first attempt: an entry with an explicit level changed its origin when a late line shared its timestamp.
