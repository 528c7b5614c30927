# A grouped count of resent ties got 504

**Found by** an independent tester (a model), who tried the fix that compares whole attempts of pushes.

**How it showed.** 400 pushes of 10,000 lines on one stream and timestamp were each sent twice, to nodes of 256 MiB. A count by a parsed
field with 10,000 values got 504 after about 200 CPU seconds. With 3,000 values it took under 2 s. No count was wrong.

**Cause.** The coordinator kept the partial aggregate of each task until all had replied, and counted those toward the limit of a cell.
Each had all series, so the cell was divided by hash. That made no aggregate small enough, and such shards compare single entries.

**Fix.** The coordinator merges those aggregates into one as they arrive, and adds it to the total when all tasks have succeeded. Its
memory counts toward the query, and not toward the cell. Keeping all aggregates without a limit was considered, but their size grows with
the number of tasks. The count now takes 4.6 s on a busy machine, at a peak of 200 MiB.

**Test.** `TestGroupedCountOfResentTiesComparesPushesWhole`: each line was scanned 941 times, and now is 5 times.

**Cost.** One more merge of the series for each cell that has one stream and timestamp.
