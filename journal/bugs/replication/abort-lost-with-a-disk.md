# An aborted record was acknowledged with one copy

**How it showed.** In one of 3,000 simulated seeds, A voted for a record, could not read it, and dropped it once both peers had promised never
to vote for it. B then returned with an empty disk, got the append 8 s late, and voted. A's vote was still current.

**Cause.** The promise was only on B's disk.

**Fix.** A repeats the records that it has dropped to a peer that catches up. Copying the other peer's promises would be wrong: B may have
voted for such a record before it lost its disk.

A's stop marker replaces its summaries in a catch-up, so it lists those records too. If A has restarted instead, B's vote supersedes A's (T1).

**Test.** `TestAbortOutlastsTheDiskOfAPeer`.
