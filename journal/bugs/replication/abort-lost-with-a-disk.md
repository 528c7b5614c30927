# An aborted record was acknowledged with one copy

**How it showed.** In one of 3,000 simulated seeds, A voted for a record, could not read it, and dropped it once both peers had promised never
to vote for it. B then returned with an empty disk, got the append 8 s late, and voted. A's vote was still current.

**Cause.** The promise was only on B's disk.

**Fix.** A repeats the records that it has dropped to a peer that catches up. Copying the other peer's promises would be wrong: B may have
voted for such a record before it lost its disk.

**What remains.** B learns nothing from A's stop marker. That needs A's stop too, within the 10 s of the append.

**Test.** `TestAbortOutlastsTheDiskOfAPeer`.
