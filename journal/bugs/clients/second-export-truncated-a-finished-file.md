# A second export truncated the file that the first had finished

**Found by** an independent tester (a model), on clients.

**Cause.** The first export could rename `FILE.partial` and release its lock between the `open` and the `flock` of the second.

**Fix.** After the lock, the export checks that the file still has that name.

**Test.** `TestExportLeavesAFileThatAnotherHasFinishedSinceItsOpening`.
