# Columns dropped an entry that rows reported with `LabelLimitErr`

**Found by** a developer (a model), with the [limit for the labels of one entry](labels-of-one-entry.md). No release has the bug.

**How it showed.** A query extracted one value of 500 KB under 40 names and filtered on all of them, or filtered on 70 labels of a very wide line.
The first filter did not match. A count failed with `LabelLimitErr` on rows, and succeeded without the entry on columns, so the answer
depended on how the entry was stored.

**Cause.** On rows, a parser extracts the labels of all later filters before the first one runs. Columns load each label for its own filter,
and rejected the entry before the others could exceed the limit.

**Fix.** A query derives a line length up to which the labels of its filters cannot exceed the limit. Longer lines are evaluated by rows.

**Test.** The last two cases of `TestLabelLimitGivesOneResultOnRowsAndColumns`.

**Cost.** A query whose filters can copy a part of the line three times or more reads the lengths of the lines. With three copies, lines over
2 MiB do not use columns; with `json` and over 64 filtered labels, lines over 24 KB.
