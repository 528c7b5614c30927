# The first identities of imports lost and repeated lines

**Found by** a reviewer (a model) of the [fix for repeated lines](import-repeated-lines.md), before its release.

| Input | Cause | Fix |
| --- | --- | --- |
| Two exports by level, with lines that differ only in it. The second lost them, and said "verified" | The key replaced the level's origin, and the verification ignored levels | The level is in the upper bits of the occurrence, and is verified. In the origin, it would reorder equal timestamps |
| Two exports of one tenant with different tokens repeated every line | The source was a hash of the URL and the token | Ringlog reports its cluster's ID and the tenant |
| Overlapping exports of a microsecond clock repeated 6 of 50,000 lines | Whether a whole millisecond got a key depended on the other rows of its batch | The entry's own timestamp decides. An agent's push gives such an entry no key, so the import first reads these, and omits the stored ones |
| Neither release imported a new export before `finalize-upgrade` or after a rollback | The version did not follow the cluster's | A cluster of version 1 gives an export of version 1 |

**Cost.** One more request for an export, and one more query for a batch that mixes whole and fine milliseconds in a stream. That query could see a line of an unacknowledged push, which was then
[not pushed again](import-identities-depended-on-the-filter.md). Without the scope `read` it is omitted, and such a line of an agent repeats. A line that an agent has stored with another level counts as another line.
An export of Loki has version 2, and needs upgraded nodes; the error says so.

**Tests.** `TestImportsOfExportsByLevelStoreEachLineOnce`, `TestExportsOfOneTenantHaveOneSourceWhateverTheirURLAndToken`, `TestImportOfAWholeMillisecondOfAFineClockStoresItOnce`,
`TestExportOfAnUnfinalizedClusterHasTheVersionOfThePreviousRelease`.
