# A former ingester kept deleted lines in a free WAL file

**Found by** an independent tester (a model), on the fixes of erasures. The request was `processed`, with the text in a `.free` file.

**Cause.** A node without the ingester role skipped a WAL whose segments were empty, and did not look at its free files.

**Fix.** It truncates the free files first. They have only released records, so that needs no proof of a flush.

**Cost.** None.

**Test.** `TestErasureOfAnUnusedWALTruncatesItsFreeFiles`.
