# One query over one line took a node past 6 GB

**Found by** an independent tester on memory and a reviewer, both models.

**How it showed.** `| json a="x", b="x", ...` with 7,000 names over a value of 1 MB, or `| json` over 120,000 fields below a long
key, exhausted the memory of every replica.

**Cause.** Only templates had a limit for one entry. Parsers copied every name and value before anything was counted.

**Fix.** The extracted labels of an entry are limited to 8 MiB plus twice its line, counted before they are copied. A log query
returns such an entry unparsed, with `LabelLimitErr`; a metric query fails. Filters run
on the few labels that they name, and on columns. For that reason a metric query first runs only the filters on such an entry,
and a block whose columns could exceed the limit is evaluated by rows. So is a line that is long enough for the labels of the
[filters themselves](columns-dropped-an-entry-over-the-label-limit.md) to exceed it.

**Tests.** `TestLabelsOfOneEntryNeedBoundedMemory` (up to 4.5 GB allocated without the fix),
`TestLabelLimitGivesOneResultOnRowsAndColumns`.

**Cost.** A comparison for each extracted label.

**Follow-up.** An independent tester (a model), on this fix, found that `| __error__=""` did not skip such an entry. [Filters now see the error](filters-missed-label-limit.md).
