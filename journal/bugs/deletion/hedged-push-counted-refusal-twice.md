# A hedged push counted its refused bytes twice

**Found by** an independent tester (a model), on usage. Behind a slow link, 200,000 refused bytes were reported as 230,000.

**Cause.** Both attempts of a forwarded push added to the usage. A rate-limited second attempt also did if the client got 204.

**Fix.** The node that answers the client counts once, from the final result. The distributor reports its refused bytes in its response.
Before cluster version 2 the distributor counts, and the sender omits its own attempt. The Prometheus metrics still count each attempt.

**Cost.** Two message fields. Before cluster version 2, a refusal is not counted if only the sender's attempt finishes.

**Test.** `TestHedgedPushCountsItsInvalidEntryOnce`, which was an expected failure, `TestMalformedPushCountsOnceOnEachRoute` and
`TestPushThatOnlyItsSenderProcessesCountsItsInvalidEntry`.
