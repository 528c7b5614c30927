# A change of the settings skipped a node that had just restarted

**Found by** the project's CI, in `TestOneNodeCannotShortenTheRetention`.

**How it showed.** `admin tenant apply-retention --confirm` returned 0.13 s after a node had become ready, and that node still
returned a line beyond the new retention. A revoked token and an override took the same path, until the node's next poll of the
bucket.

**Cause.** After a failed connection, the RPC client fails requests at once until its next attempt, which is up to 0.8 s later.
The announcement took such a failure as proof that the node was unreachable. `admin flush`, `compact` and `verify` made the same
mistake. `declare-lost` does not: it also asks whether the node has called a peer.

**Fix.** These calls first begin a new attempt on each failed connection to the node (`Client.Reconnect`). The cluster test was
right, and is unchanged.

**What remains (fixed by b4d8a7ee).** An independent tester (a model) of this change showed that a connection attempt that still hangs after a network heal has the
same effect, for up to 1.4 s. Replacing such attempts was rejected: a series of commands would then keep a distant node from ever finishing its
handshake. `TestChangeOfTheSettingsReachesANodeWhoseNetworkHasJustHealed` is expected to fail. A second attempt on a temporary client would
narrow it, and was not tried. By reading, an unhealthy connection of any class also cancels the call.

**Tests.** `TestOperatorCallsReachANodeThatHasJustRestarted`.

**Cost.** One more connection attempt for each stopped node and command.
