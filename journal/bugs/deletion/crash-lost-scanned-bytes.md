# A crash lost up to 80 s of scanned and refused bytes

**Found by** the project's own review of the meter, which listed it as a known issue.

**Cause.** The counters were only in memory between two PUTs.

**Fix.** A process writes the same object to its data directory each second in which it has changed. The next process uploads it to the
original key unless that is newer. The object has running sums, so no repetition counts a byte twice.

**Cost.** One unsynced file each second on a node with queries or refusals.

**Remains.** The last second, and all unsaved counts after a loss of power or of the disk, or a return after the day is final. An exact count
needs a replicated write before each response, so that a query or a 429 would wait for a quorum. A local write before the response would
let a stalled disk block queries. `TestCountersSurviveACrash` stays an expected failure.

No periodic save can close the gap: a crash between a response and the next save leaves the same durable state as if the request had not been made. The
error is always in the tenant's favor.

**Test.** `TestNextProcessSavesTheCountersOfACrashedOneOnce`, and `TestRefusedBytesSurviveACrashOfTheirNode` on real processes.

**What a fix needs.** For the crash of a process alone, counters in a shared mapping of a file would survive without a system call. But a store to a page under writeback can wait for
the disk, and one to a full or failed disk raises SIGBUS. That would put queries and refusals at risk for a second of counts, so it was not built.

**Attempt.** A prototype wrote the file before each count returned. On a busy machine, a count then took 0.3 ms with one tenant, 0.8 ms with 1,000 and 4.8 ms with 10,000, instead of under 0.2 µs.
With a FIFO in the place of the file, as a stalled disk, the write did not return within the second that the test waited. It would still lose the counts with the disk, so it was discarded.
