# A result of half the limit got 400 or 503 if its lines shared a timestamp

**Found by** an independent tester (a model), on query answers.

**How it showed.** 28,000 of 32,000 lines of 2,800 bytes (78 MB; the limit is 154 MiB) got 400, and larger pages 503.

**Cause.** A task could continue only at a timestamp, so it returned all needed ties at once. A backward query then held the ties
twice while it looked up their earliest copies. The merge for `skip` also returned its whole window at once.

**Fix.** A task continues after a given copy. The lookup keeps only the hashes of the ties. The merge returns its window in
pages, all from one snapshot.

**Tests.** `TestLargeResultWithOneTimestampIsReturnedInEachState`, `TestPagedSearchesKeepTheOrderOfEarliestCopies`.

**Cost.** Each page scans the ties again: up to about 30 times for a result at the limit. The request of a log task has a new
field. A merge still needs the unflushed records of its timestamp on one node: above half of the result limit, compressed, it
gets 503 until they are flushed.
