# Omitted usage marked no row until the upgrade was finalized

**Found by** the fixer (a model) of [the omissions' mark](slow-or-failed-read-omitted-usage.md), who listed it as a known issue.

**Cause.** Format 4 of the root is an array without a field for the number of omissions, and format 1 of a day cannot keep a mark across samples.

**Fix.** Until the day of the finalization ends, each sample marks the row of every tenant that may have had an omission: one with an expired
line, an irrevocable deletion or a rebuild. A day's document records when the manifests' counts take over.

**Cost.** Such rows are `stale` also if nothing was omitted, and a sample reads each manifest once more in that period.

**Remains.** `admin abandon-object` in that period marks no row. Its commit leaves the same root of format 4 as a merge that drops duplicates,
so no sample can tell them apart. A sample by a node of `b4d8a7ee` sets no mark, and removes those of the open day, as an independent tester (a model) showed after a rollback.
That release computes the only mark of format 1 anew in each sample, so no later one can keep it.

**Test.** `TestRowsAreStaleAfterAnExpiryUntilTheManifestsCountOmissions`.
