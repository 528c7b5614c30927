# An import was "verified" with missing lines

**Found by** the developers (models), and reproduced by an independent tester (a model). A stream retention hid 100 of 200 lines, and 100 lines of an agent filled the count.

**Cause.** The import compared one count, over the labels that all rows share.

**Fix.** It reads each batch back, and compares the lines of each stream and timestamp. Missing, changed, repeated and reordered lines fail it at the end.

**Cost.** A query for each batch. An import whose lines the tenant already had from another sender now exits with 1 if they repeat. Among very many other lines it says "not verified".

**Test.** `TestImportIsVerifiedOnlyWithEachLineOnceAndInOrder`.
