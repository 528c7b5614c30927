# An export of unflushed lines with coarse timestamps got 400

**Found by** an independent tester (a model), on the fixes for equal timestamps.

**How it showed.** In a bucket outage, 400 pushes of 1,200 lines on whole-second timestamps stopped `ringlog query -n 0` after 500
lines on nodes of 256 MiB. No release has that bug. With 600 pushes of 6,000 short lines, one export took such a node to about 300
MiB instead.

**Cause.** A merge of ties held the whole block of each unflushed push, although few of its rows were on that timestamp. The lines
counted toward the limit of the merge, and the columns of the rows toward nothing.

**Fix.** A record is reduced to its selected rows before the merge. If a merge with records still exceeds its limit, the status is
503, since a flush combines them. Neither script shows its bug now. The columns of open blocks count too. Without that, 500 pushes
of 6,000 short lines on one timestamp took a node of 256 MiB to 303 MiB. It now peaks at 197 MiB, and answers 503 until the flush.

A later tester showed that a block with an unselected line over 512 KiB was still kept whole. Now only the size of the selected rows
decides (`TestReducedRecordOmitsAnUnselectedLongLine`).

**Tests.** `TestReducedRecordHasExactlyTheSelectedEntries`, `TestMergeOfTiesHoldsOnlyTheSelectedLinesOfUnflushedPushes`,
`TestMergeOfTooManyUnflushedTiesSucceedsAfterTheirFlush` and `TestMergeCountsTheColumnsOfOpenBlocks`.

**Cost.** A query with `skip` encodes the selected rows of each unflushed push again. With lines of 25 bytes, a merge reaches its
limit at a third as many sources as without the columns.
