# The replay of many pushes delayed a tail's new lines by a minute

**Found by** an independent tester (a model), in the review of [a fix of imports](../clients/concurrent-imports-repeat-a-line-with-a-level.md).

**Symptom.** A tail followed the import of 900 ties of 250 lines with alternating levels. Its node was paused for 4 s during a flush. The next lines came 60 s late, with one core busy.
120,000 plain pushes gave 32 s, and 33 s in `b4d8a7ee`. No line was lost or repeated.

**Cause.** The log of pushes has an element for each arrival, and that fix gave such a tie 250 arrivals. For each one, the replay scanned the whole log for its digest, and moved up to 4 MiB to insert it.

**Fix.** A page scans the log once, and merges its pushes into it at once. Every decision is the same as before. In the tester's script, the lines now come within its first check, at 5 to 6 s, in both cases.

**Test.** `TestPushLogAddsAPageLikeEachOfItsPushes` compares the merge with single insertions. No test measures the delay.

**Cost.** A temporary copy of the elements of a page.
