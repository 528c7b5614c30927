# Filters did not see `LabelLimitErr`

**Found by** an independent tester (a model), on the [limit for the labels of one entry](labels-of-one-entry.md).

**How it showed.** `| json | __error__=""` returned an entry with `__error__="LabelLimitErr"`, and `| json | __error__!=""` omitted it. Counts disagreed with the returned entries.

**Cause.** Filters extract only the labels that they name, so they stayed below the limit. The error appeared later, when the result's labels were extracted.

**Fix.** If a filter compares an error label after a parser, the query derives from its stages a line length up to which the limit cannot be exceeded: about 24 KB for
one `json`. A longer line is parsed in full if [a closer bound](error-filter-parsed-every-long-line.md) does not exclude it. If that exceeds the limit, the filters see the error from that stage on, like any other error, in log and in metric queries.

**Tests.** `TestErrorFiltersSeeTheLabelLimit`, on entries and on columns. In `TestLabelLimitGivesOneResultOnRowsAndColumns`, the count with `__error__!=""` expected an empty
result, which was the bug. It now expects the pipeline error that every other error gives.

**Cost.** Only for queries with such a filter: they read the lengths of the lines, and parse a line twice, without columns, if its labels may exceed 6 MiB.
