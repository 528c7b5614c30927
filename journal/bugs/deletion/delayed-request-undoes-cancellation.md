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

**Remains.** A node does not detect a wait in a gateway or the network, a pause of under 12 ms, or a pause while later data arrives on the same HTTP/2
connection. Outside Linux, it has no receive time. A node of the previous release checks nothing.

**Tests.** `TestDelayedDeleteRequestDoesNotUndoACancellation`, `TestRequestWithTheVersionOfItsArrivalUndoesNoLaterCancellation`.

## Found in the review of that fix

An independent tester (a model) paused a node while the client's connection stayed open.

| Case | Cause | State |
| --- | --- | --- |
| A delayed cancellation undid a later repetition | Only a new request used the version of its arrival | Fixed: `TestDelayedCancellationDoesNotUndoARepetition` |
| With `--auth=header`, a request that waited across `tenant delete` and `resume` hid the next owner's lines | The version was compared only with cancellations | Fixed: `TestDelayedRequestDoesNotApplyToTheNextOwner` |
| A request whose form arrives after the pause, as with `Expect: 100-continue` or 147 kB, still undoes a cancellation | The kernel's receive time is read after the body | Open. A lead is to read it before a request's first read, and to take the base version before the body |

Both tests failed without their fixes.
