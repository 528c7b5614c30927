# A node with an outdated retention hid and refused lines

**Found by** an independent tester (a model), on a recorded check of all promises.

**How it showed.** While a node was paused or cut off from the bucket, the retention was lengthened and older lines were pushed.
That node then answered 200 without them, and refused such lines with 400, which clients do not retry.

**Cause.** Only expiries read the retention from the bucket. Queries and pushes used the node's copy, however old.

**Fix.** Before the retention shortens a query or rejects a line, a copy that is older than 5 s is read again, and the request
gets 503 if that fails. A tail must go on without the bucket, so it ignores such a retention. Reading the settings for each such
request would also close the first 5 s, but costs a bucket request for each.

**Tests.** `TestOutdatedRetentionHidesNoEntry`, `TestTailReportsAnEntryBeforeAnOutdatedRetention`,
`TestOutdatedRetentionRejectsNoLinePermanently` and `TestOutdatedSettingsAreReadAgainOrReported`.

**Cost.** Without the bucket, a push with an expired line gets 503 instead of 400. So does a query that starts before the
retention, which nearly always needs the manifest anyway.

**Faults of the first fix**, found by an independent tester (a model) of that change:

| Fault | Correction |
| --- | --- |
| A resumed tail sent expired lines during a bucket outage | It reports them as dropped |
| A push with one expired line stored none of its valid ones | They are stored before the 503 |
| Damaged settings gave 503, although a running node keeps its copy | They cannot change, so the copy counts as current (`TestNodeKeepsItsCopyOfDamagedSettings`) |
| A suspension stops the monotonic clock, so an old copy looked recent | The wall clock counts too (`TestSettingsAreReadAgainAfterASuspensionOfTheMachine`) |

A second tester found two faults of those corrections. Damage confirmed a copy although the root or the marker showed a newer
version (`TestDamagedSettingsDoNotConfirmAnOlderCopy`). And each retry of a push with an unconfirmed retention used up the tenant's
rate; it now counts only against the baseline (`TestPushWithAnUnconfirmedRetentionUsesNoAllowance`).

A pause by a hypervisor stops both clocks. The copy is then trusted until the next poll, at most 5 s later.

A third tester found that [a root that was set back](../access/settings-root-set-back.md) confirmed an outdated copy.
