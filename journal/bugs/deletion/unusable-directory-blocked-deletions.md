# An unreadable data directory, or a mounted cache, blocked every deletion

**Found by** an independent tester (a model), on the fixes of erasures.

**Cause.** Since 44198dc1, a node without the ingester role erases its former WAL, and one without a cache removes that directory. The first took "permission denied" for a WAL with entries, and the second cannot remove a mount point.

**Fix.** A WAL directory that the process cannot reach is skipped, since such a node needs none. Only the entries of the cache directory are removed.

**Tests.** `TestUnusableDirectoryHasNoWALToErase`, `TestRemovalOfAnUnopenedCacheKeepsItsDirectory`.
