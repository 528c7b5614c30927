# A longer retention returned a copy of expired lines that arrived before it

**Found by** an independent tester (a model), reviewing a fix. A removed node returned, or `admin rebuild` listed replaced objects, between an
expiry and a longer retention. The expired lines were visible again.

**Cause.** The copy is a stored entry, so the deletion of the expiry ends before it. Once it is stored, neither timestamp nor arrival distinguishes
it from a line that no expiry has reached.

**Fix.** The deletion is now added before the copy is stored: before the rebuild of a manifest, and before a node uploads records of a retired
partition that have passed a retention. It uses the publication and the search of a longer retention, and so selects no stored line.

**Cost.** For a tenant with an expiry, both first flush the cluster, which delays them by up to a minute. If the returning node has the only copy
of a lost partition, its lines before the cutoff of that expiry stay hidden; they are past the retention in effect.

**Second fix: paused uploads and rebuilt ledgers.** The bucket cannot tell these from a first publication, but the replicas can. They hold each acknowledged entry as a
record or a notice until a manifest has it, so an object without a notice has only copies and unacknowledged entries.

- The change publishes only packs and the objects of which a flushed quorum has a notice. Any other object is published later, under the deletion.
- The background adoption of such an object, and the rebuild of a ledger, add the deletion first if the object has a line past a retention.
- A replica that resumes an upload of records that are all published adds the object to the ledger at once, and nothing to a manifest. It would have dropped those
  records if it had learned of their publication earlier.

On real processes, a proxy held a replica's PUT while the replica was paused and its line expired. The line returned before this fix and not after it, both when the replica
resumed and when it was killed (one run each). Those adoptions and rebuilds now flush the cluster first, which can delay them by a minute.

**Remains.** A copy returns if it is in a manifest before the change, and no compaction has removed it again. A backup, a delete request and the daily usage sample publish every
stored object, and a resumed upload is published whole if one of its records is not published. A copy also returns if it is not older than every stored line, if the tenant has
[64 deletions](limit-on-expiries-doubled-a-resend.md), or if the cluster cannot be flushed for 45 s. `TestLongerRetentionReturnsNoExpiredLineOfAPausedUpload` ends with the expected failure.

**What can be decided.** Take two lines *a* and *b* of one stream, timestamp and size. In one history, *a* expires and a copy of *a* is then published. In the other, *b* expires
while *a* is unflushed, and *a* is then published. The manifest records ranges, also in its `RemovalRecord`, so both histories end with the same state. A longer retention must hide
*a* in the first and return it in the second. So no rule at the time of the change can work once the copy is published. A refusal has to apply to both, and in the second the shorter retention
then removes a line that the operator has asked to keep.

That is no proof against a rule at the time of the expiry, which could record that nothing before its cutoff was unpublished. That takes a fence of the pushes and a quorum of each of the
tenant's partitions for every expiry, and was not built. So the cases above are a known issue. The proof holds for every design only if the record of the expiry is lost or was
never written, and only that case is under Limits.

Three other designs were considered, and none was built:

| Design | Why not |
| --- | --- |
| Drop the lines before an expiry's cutoff at their publication | It deletes first publications too, which a longer retention must return |
| Refuse the longer retention if the flush fails for 45 s | The shorter one would go on deleting, for as long as a partition is unavailable |
| After such a failure, store an unchecked deletion, as a repair does | Until its check, a resend of a line that was only hidden gets another identity, and is doubled |

**Tests.** `TestCopyOfExpiredLinesThatPrecedesALongerRetentionStaysHidden`, `TestNodeThatReturnsBeforeALongerRetentionBringsBackNoExpiredLine`,
`TestLateCopyAddsNoDeletionAfterAConcurrentLongerRetention`, `TestLongerRetentionReturnsNoExpiredLineOfAPausedUpload`, `TestLongerRetentionReturnsNoExpiredLineOfARebuiltLedger`,
`TestLateUploadOfPublishedRecordsAddsNothingToAManifest`, `TestOrphanIsPublishedOnlyAfterItsPreparation`.

`TestLateCopyIsHiddenOnlyByARecordOfItsExpiry` failed once under load. Delaying the background fence of the longer retention reproduced a cause: that
deleted the test's copy before the rebuild had listed it. The test now stores the copy until the manifest lists it.
