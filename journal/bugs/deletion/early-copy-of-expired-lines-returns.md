# A longer retention returned a copy of expired lines that arrived before it

**Found by** an independent tester (a model), reviewing a fix. A removed node returned, or `admin rebuild` listed replaced objects, between an
expiry and a longer retention. The expired lines were visible again.

**Cause.** The copy is a stored entry, so the deletion of the expiry ends before it. Once it is stored, neither timestamp nor arrival distinguishes
it from a line that no expiry has reached.

**Fix.** The deletion is now added before the copy is stored: before the rebuild of a manifest, and before a node uploads records of a retired
partition that have passed a retention. It uses the publication and the search of a longer retention, and so selects no stored line.

**Cost.** For a tenant with an expiry, both first flush the cluster, which delays them by up to a minute. If the returning node has the only copy
of a lost partition, its lines before the cutoff of that expiry stay hidden; they are past the retention in effect.

**Remains.** A paused upload of a listed partition, and the objects that a rebuilt ledger publishes again, cannot be told from a first publication.
The deletion would have to precede every publication, at the cost of a flush of the cluster for each expiry.
`TestLongerRetentionReturnsNoExpiredLineOfAPausedUpload` is expected to fail.

Three other designs were considered, and none was built:

| Design | Why not |
| --- | --- |
| Drop the lines before an expiry's cutoff at their publication | It deletes first publications too, which a longer retention must return |
| Refuse the longer retention if the flush fails for 45 s | The shorter one would go on deleting, for as long as a partition is unavailable |
| After such a failure, store an unchecked deletion, as a repair does | Until its check, a resend of a line that was only hidden gets another identity, and is doubled |

**Tests.** `TestCopyOfExpiredLinesThatPrecedesALongerRetentionStaysHidden`, `TestNodeThatReturnsBeforeALongerRetentionBringsBackNoExpiredLine`,
`TestLateCopyAddsNoDeletionAfterAConcurrentLongerRetention`.

`TestLateCopyIsHiddenOnlyByARecordOfItsExpiry` failed once under load. Delaying the background fence of the longer retention reproduced a cause: that
deleted the test's copy before the rebuild had listed it. The test now stores the copy until the manifest lists it.
