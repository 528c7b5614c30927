# Free space was 256 times too high on some file systems

**Found by** an independent tester (a model), by reading public bug reports.

**How it showed.** It was not run: no such file system was at hand. On virtiofs the disk limit would have exceeded the disk.

**Cause.** Linux counts blocks in `f_frsize`, and the code multiplied by `f_bsize`.

**Fix.** It uses `f_frsize` on Linux.

**Tests.** `TestBlocksAreCountedInFragments`.
