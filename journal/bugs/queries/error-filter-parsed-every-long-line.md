# `| __error__=""` parsed every long line in full

**Found by** an independent tester (a model), on the fix that lets [filters see `LabelLimitErr`](filters-missed-label-limit.md). No release has this bug.

**How it showed.** Over 70,000 JSON lines of 30 KB, `| json | id="…" | __error__=""` took 6 to 8 s instead of 0.02 s, and 18 concurrent clients all got 504.
With lines above the label limit, 32 counts with that filter took a node of 256 MiB to 573 MiB.

**Cause.** Every line above 24 KB was rebuilt, and all its labels were extracted, before any other filter ran.

**Fix.** The check follows the filters. It precedes only a stage that may keep an entry because of an error, such as `__error__!=""`. All labels are extracted only if an upper
bound of their size exceeds 6 MiB. The bound adds up the lengths of the JSON names without storing them, and on columns once for each shape.
[Tasks also reserve the memory of those labels](../memory/labels-of-one-entry-were-not-reserved.md).

**Tests.** `TestErrorFilterRebuildsNoLongLineFarBelowTheLabelLimit` and `TestErrorFilterExtractsAllLabelsOnlyIfTheyCanChangeTheResult` fail without the fix.
`TestErrorFiltersSeeTheLabelLimit` and `TestColumnsSeeTheLabelLimitOfASharedShape` check that filters still see the error.

**Cost.** None beyond that of the first fix. In single runs, the search takes 0.02 s, or 0.1 s for 18 clients, and the counts peak at 142 MiB.
