# Tails deadlocked on the memory of a large entry

**Found by** an independent tester (a model), on the [reservation of large entries](../memory/log-queries-extract-unreserved-labels.md). No release has the bug.

**Symptom.** Three `| json` tails opened together on a node of 256 MiB, each with 99 first lines of 36 KB and one of 1 MB. Each sent 99 entries, waited
a minute and closed, although the clients read at full speed. After the [fix for wide first entries](tails-with-wide-first-entries-refused.md),
it took a query that adds over 1 MiB to a first entry, or a resume.

**Cause.** Hold-and-wait. A tail waited for `memory.Tail` while it held its backlog, or the list of objects of a resume, in the same class.

**Fix.** Such a tail waits for the memory or for the node's one overdraft, whichever is free first. The overdraft covers one entry until it is sent, and its
holder waits for no other tail. Releasing the backlog entry by entry would not help if the large entry comes first, nor for a resume.

**Tests.** `TestTailsThatHoldAllMemorySendTheirLargeEntries`, for backlogs and resumes. `TestResumingTailWithoutMemoryForAnEntryClosesAndDropsNothing`
shows that only one entry overdraws, and that a closed tail returns the overdraft.

**Cost.** A node holds one more large entry, which displaces cache. All tenants share the overdraft, and a stalled client keeps it until its connection
is closed, for up to a minute. Tails that hold all of their tenant's memory wait meanwhile, and close if that takes a minute.
