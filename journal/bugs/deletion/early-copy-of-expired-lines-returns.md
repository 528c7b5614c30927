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

**Third fix: forced publications.** A backup, a delete request, a usage sample and the expiry of a pack publish every stored object. They now add the deletion first, like the background
adoption, for each object that has no notice and a line past a retention. It is the deletion that a longer retention would add at that moment, so it selects no stored or acknowledged line.
Only in that case do they flush the cluster once more, for up to a minute. A delete request and the expiry of a pack also list the notices, for up to 3 s.

**Remains.** A copy returns if it is in a manifest before the change, and no compaction has removed it again. A recovery publishes every stored object, and a resumed upload is published
whole if one of its records is not published. A copy also returns if it is not older than every stored line, or if the cluster cannot be flushed for 45 s.
`TestLongerRetentionReturnsNoCopyThatIsNewerThanAStoredLine` is the expected failure.

A backup or a move of a stopped cluster also publishes every stored object, and adds no deletion; an independent tester (a model) saw 5 lines return after `backup --bucket`. No fix was tried.
Publishing only the notices of the stop markers would first need a proof that it omits no acknowledged line beside a lost replica or without a ring.
`TestLongerRetentionReturnsNoCopyThatABackupOfAStoppedClusterPublishes` is the expected failure.

**What can be decided.** Take two lines *a* and *b* of one stream, timestamp and size. In one history, *a* expires and a copy of *a* is then published. In the other, *b* expires
while *a* is unflushed, and *a* is then published. The manifest records ranges, also in its `RemovalRecord`, so both histories end with the same state. A longer retention must hide
*a* in the first and return it in the second. So no rule at the time of the change can work once the copy is published. A refusal has to apply to both, and in the second the shorter retention
then removes a line that the operator has asked to keep.

That is no proof against a rule at the time of the expiry, which could record that nothing before its cutoff was unpublished. A longer retention would then use the whole cutoff.
That rule has a counterexample, which `TestExpiryCanLeaveAPublishedLineBeforeItsCutoff` runs. Everything is published, and the retention is 2 h. One object has lines that are 5 h and 1 h old,
and another has lines that are 3 h old. The expiry removes only the second, and records a cutoff of 3 h, which selects the stored lines of 5 h. The rule would delete those, and was not built.
To be safe, each expiry would have to fence the pushes, flush a quorum of each of the tenant's partitions, and rewrite all objects that straddle its cutoff in the same commit. So the cases above
are a known issue. The proof holds for every design only if the record of the expiry is lost or was
never written, and only that case is under Limits.

Three other designs were considered, and none was built:

| Design | Why not |
| --- | --- |
| Drop the lines before an expiry's cutoff at their publication | It deletes first publications too, which a longer retention must return |
| Refuse the longer retention if the flush fails for 45 s | The shorter one would go on deleting, for as long as a partition is unavailable |
| After such a failure, store an unchecked deletion, as a repair does | Until its check, a resend of a line that was only hidden gets another identity, and is doubled |

**Tests.** `TestCopyOfExpiredLinesThatPrecedesALongerRetentionStaysHidden`, `TestNodeThatReturnsBeforeALongerRetentionBringsBackNoExpiredLine`,
`TestLateCopyAddsNoDeletionAfterAConcurrentLongerRetention`, `TestLongerRetentionReturnsNoExpiredLineOfAPausedUpload`, `TestLongerRetentionReturnsNoExpiredLineOfARebuiltLedger`,
`TestLateUploadOfPublishedRecordsAddsNothingToAManifest`, `TestOrphanIsPublishedOnlyAfterItsPreparation`, `TestForcedPublicationPreparesOnlyObjectsWithoutANotice`.

`TestLateCopyIsHiddenOnlyByARecordOfItsExpiry` failed once under load. Delaying the background fence of the longer retention reproduced a cause: that
deleted the test's copy before the rebuild had listed it. The test now stores the copy until the manifest lists it.
