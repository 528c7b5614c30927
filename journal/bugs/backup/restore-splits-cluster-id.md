# An interrupted or overlapping restore gave a cluster whose nodes could not restart

**Found by** two independent testers (models), on the operator's tools and on storage leads.

**Symptom.** Nodes started, acknowledged pushes and passed `verify`. At their next start they refused their own data
directories, so unflushed lines were unreachable.

**Cause.** A restore wrote a new cluster ID to the ring, and then to the identity, each unconditionally. Two commands, or one
that failed in between, left different IDs, and nothing compared them.

**Fix.** A restore first records its ID in the identity as unfinished, by conditional PUT. No node starts in that state, and
another command continues it with the same ID. A paused command's writes are refused once the restore is finished. A start and
`verify` compare the two IDs, and `admin rebind` gives the identity that of the ring.

**Tests.** `TestUnfinishedRestoreStartsNoNodeAndIsContinued`, `TestClusterIDThatDiffersFromTheRingNeedsRebind`.

**Cost.** `cluster/id.json` has one more optional field.
