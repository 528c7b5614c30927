# A delayed delete request undid a cancellation

**Found by** an independent tester (a model), on the operator's tools. A request waited at a paused node while its repetition was stored and
canceled. The node then stored it under a new ID, and the lines were erased.

**Cause.** Without `X-Ringlog-Settings-Version`, the base version is taken when the node reads the request. The request then has the same
bytes as an intended new one.

**First fix.** A request that equaled a canceled one got a redirect. Another independent tester (a model) showed that the documented `curl` command
then exited with 0 and deleted nothing, so the redirect was removed.

**Fix.** The node determines when the request arrived, from its first read and the kernel's receive time. If the request has waited, its base version
is the one that the node had loaded at the arrival, so a later cancellation gives 409. No clock of another node is involved.

**Cost.** A request that follows a cancellation can get one 409, if it waits and its node had not loaded that cancellation yet. Of 400 immediate
repetitions on a busy machine, 100 of them at a node that is no replica, none did.

**Tests.** `TestDelayedDeleteRequestDoesNotUndoACancellation`, `TestRequestWithTheVersionOfItsArrivalUndoesNoLaterCancellation`.

## Found in the review of that fix

An independent tester (a model) paused a node while the client's connection stayed open.

| Case | Cause | State |
| --- | --- | --- |
| A delayed cancellation undid a later repetition | Only a new request used the version of its arrival | Fixed: `TestDelayedCancellationDoesNotUndoARepetition` |
| With `--auth=header`, a request that waited across `tenant delete` and `resume` hid the next owner's lines | The version was compared only with cancellations | Fixed: `TestDelayedRequestDoesNotApplyToTheNextOwner` |
| A request whose form arrives after the pause, as with `Expect: 100-continue` or 147 kB, still undoes a cancellation | The kernel's receive time is read after the body | Fixed: it is read before the body. `TestPausedNodeDetectsTheDelayOfADeleteRequestWithALateBody` |

The tests failed without their fixes.

## Waits that no node sees

The time of the arrival does not show a wait in a gateway, a pause of under 12 ms, or a pause while later data arrives on the same HTTP/2 connection.
A node gets the same bytes at the same times in these histories:

1. Attempt A waits in a gateway. Its repetition B is stored and canceled. A arrives, and must be refused.
2. B is stored and canceled. The client then sends A, which must be stored.

So one of them needs a further step, and the lines are kept when in doubt.

**Fix.** A cancellation stores a guard for an hour. An equal request without `X-Ringlog-Settings-Version` gets 409, with the value of that header. The value
is a version, and not a flag, so that a delayed attempt of the confirmed request cannot undo the next cancellation.

**Cost.** A program that cancels a request and files it again within an hour must send the header, or change a parameter. One that only repeats after a 409
succeeds after that hour.

**Remains.** An attempt that arrives later than an hour, by the histories above. An unlimited guard would stop a periodic job for good after one cancellation.
A page has 1,024 guards, two for a request without `end`, and evicts those of the tenant that has most. A node of the previous release stores and checks none.

The time of the arrival is still used: no equal request precedes a delayed cancellation, or a request that waits across a change of the owner.

**Tests.** `TestDelayedDeleteRequestDoesNotUndoACancellation`, `TestRepetitionOfARecentCancellationNeedsAVersionFromItsClient`,
`TestCancellationsOfOneTenantEvictNoGuardOfAnother`.

**Documents.** An independent tester (a model) showed two delays that the manual said were refused: a cancellation that a node of the previous release has taken, and a cancellation that
waits in a gateway until after a repetition. The latter has the bytes of a new cancellation of that ID, which must succeed. The manual now names both.
