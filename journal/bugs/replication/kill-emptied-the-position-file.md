# A kill during a start could leave the position file empty

**Found by** an independent tester (a model), on the fixes for restored directories.

**How it showed.** A SIGKILL between two system calls made the next start distrust the disk, so a cluster with one dead node
answered 503.

**Cause.** The start truncated the file before it wrote it.

**Fix.** A valid file is overwritten in place.

**Tests.** `TestStartThatIsInterruptedAtAnyChangeKeepsTheLogIntact`.
