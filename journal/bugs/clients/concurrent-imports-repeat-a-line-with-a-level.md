# Concurrent imports of exports with different filters repeat a line (open)

**Found by** an independent tester (a model), in the review of [another fix](import-repeated-agent-lines-with-a-level.md). A tenant had 1,000 pairs of lines with one fine timestamp each.
One line of each pair had `detected_level=error` and a text that implies no level. A complete export and one of only those lines were imported at once. 4 of 5 tenants had more than the 2,000 lines.

**Cause.** Such a line has its level in the origin if it is alone at its timestamp, and in the occurrence if it is in a tie. The query for stored copies hides that difference, but cannot see a push that has not arrived.

**Why that fix stays.** A line that is alone needs the identity of an agent's line: `b4d8a7ee` promised that distinct fine timestamps do not repeat, and undoing the fix breaks that in plain use.
It promised nothing for overlapping exports with equal timestamps. So the tie would have to use the agent's origins too, but origins order the entries of one push and timestamp.
These designs were rejected by reading; none was built:

| Design | Problem |
| --- | --- |
| One push for each run of equal origins | Equal lines in two runs get one identity, so one is lost. The client cannot number them, since lines can become equal by truncation |
| The same, with the earlier lines of that origin in each push | Quadratic in the size of a tie whose levels alternate |
| A later arrival for each run within one push | Tails and deduplication rely on one arrival for each push |

**Lead.** Treat the two forms as one identity wherever entries are compared or hashed.

**Test.** `TestIdentityOfAnImportedEntryIsIndependentOfTheFilterOfItsExport` is expected to fail.
