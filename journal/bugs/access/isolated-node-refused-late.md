# An isolated node refused requests only after 8.5 s

**Found by** an independent tester (a model), on the core under faults.

**How it showed.** On a node that was cut off from its peers and the bucket, about 17 of 100 pushes got their 503 after more than 7.8 s.
The documented limits are 7.5 s for a push and 6 s for a query.

**Cause.** Each request first confirms the node's settings. It waited for the running catch-up and then for its own, each up to 4.25 s.

**Fix.** `EnsureCurrent` ends the wait after 5.5 s. Failing every caller of a failed run was rejected: one that arrived at its end would
get 503 without any attempt of its own.

**Cost.** One timer for each request. A request that waits for two catch-ups that succeed, but take over 5.5 s together, now gets 503.

**What remains.** By reading, the timeout of a push still starts after this wait. A catch-up that succeeds slowly and a missing write
quorum can therefore add up to more than 7.5 s.

**Test.** `TestIsolatedNodeRefusesEachRequestWithinSixSeconds` in `internal/tenant/propagation`.
