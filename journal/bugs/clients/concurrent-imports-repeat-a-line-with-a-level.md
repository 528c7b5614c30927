# Concurrent imports of exports with different filters repeated a line

**Found by** an independent tester (a model), in the review of [another fix](import-repeated-agent-lines-with-a-level.md). A tenant had 1,000 pairs of lines with one fine timestamp each.
One line of each pair had `detected_level=error` and a text that implies no level. A complete export and one of only those lines were imported at once. 4 of 5 tenants had more than the 2,000 lines.

**Cause.** Such a line had its level in the origin if it was alone at its timestamp, and in the occurrence if it was in a tie. The query for stored copies hides that difference, but cannot see a push that has not arrived.

**Fix.** An entry without a key has an agent's origin in a tie too. Origins order the entries of one arrival, so the decoder adds a microsecond to the arrival at each change of the origin within a tie.
It does so for an increase too, since the exemption from an expiry permutes origins. Blocks store an arrival for each entry, and deduplication and tails already compare the digests of what shares an arrival.
Storage thus sees what consecutive pushes would give, and the occurrences still cover the whole tie. One push for each run of equal origins would lose equal lines of two runs.

**Cost.** An arrival can be 256 µs late. A repeated import resends such a tie in one push for each change of the origin. A tail sends a push's later runs after the first runs of its other timestamps.

**Left.** A tie with over 256 changes keeps its levels in the occurrences, which bounds the arrival. The parts of a tie over 960 KiB have keys that depend on the filter. Concurrent imports
can repeat lines of both, and their verification reports that unless it ends before the other push. They can also store the lines of any tie in the order of their arrival.

**Tests.** `TestIdentityOfAnImportedEntryIsIndependentOfTheLevelsInItsTie` compares a single entry with a tie again. `TestIdentityOfAnImportedEntryIsIndependentOfTheFilterOfItsExport`,
`TestImportedTieKeepsItsOrderAndEqualEntriesWithAnyLevelsAndExemption` and `TestImportsOfExportsWithDifferentFiltersStoreATieWithLevelsOnceAndInOrder`.
`TestIdentityOfAnEntryInALargeImportedTieIsIndependentOfTheFilter` is expected to fail.

**A changed test.** A count no longer takes an origin up to `model.LevelCount` for the hash of one push. `TestCountComparesAPushWholeIfItsRecordsAlternateBetweenPartitions`
had used the origin 1 for such a hash, and failed. It now uses a large one, with the same limit. A resent push with fine timestamps and explicit levels is thus compared entry by entry, like one without levels.

**Further costs**, measured by independent testers (models). Repeating an import of 40 ties with 250 alternating levels takes 10,000 pushes and 24 s, instead of 40 and 0.7 s. A count of 500,000 lines
of one timestamp with 199 level changes, sent 8 times, times out instead of taking 1 to 4 s. Two imports with disjoint filters can store a tie in another order, which only the verification of a later import reports.
