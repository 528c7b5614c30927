# The test of a hedged push could cancel its own remote attempt

**Found by** a developer (a model), who paused test processes at random for up to 0.3 s.

**How it showed.** `TestHedgedPushWithoutTimestampsIsStoredOnce` waited in vain until both attempts were stored.

**Cause.** The remote attempt waited for the local one, but not the reverse. If the local attempt finished before the remote one
had reached its append, the push returned and canceled that.

**Fix.** Each attempt waits for the other.

**Tests.** That test, with unchanged assertions.
