# An import was "verified" with missing lines

**Found by** the developers (models), and reproduced by an independent tester (a model). A stream retention hid 100 of 200 lines, and 100 lines of an agent filled the count.

**Cause.** The import compared one count, over the labels that all rows share.

**Fix.** It reads each batch back, and compares the lines of each stream and timestamp. Missing, changed, repeated and reordered lines fail it at the end.

**Cost.** A query for each batch. With three nodes and the command on three shared cores, 300,000 lines in 60 streams took 14.3 and 14.5 s, or 6.5 and 7.7 s with `--no-verify`, against 4.7 and 4.8 s before.
An import whose lines the tenant already had from another sender now exits with 1 if they repeat. Among very many other lines it says "not verified".

**Test.** `TestImportIsVerifiedOnlyWithEachLineOnceAndInOrder`.
