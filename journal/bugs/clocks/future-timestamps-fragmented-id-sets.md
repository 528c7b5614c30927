# One tenant's fast clocks stopped the pushes of all tenants

**Found by** an independent tester (a model), on the core.

**How it showed.** 1,200 agents of one tenant each pushed a line a second, 0.5% of its baseline, and half of their clocks were 9 minutes
fast. After about 200 s, the pushes of eight other tenants got 503, and the nodes treated each other as unreachable.

**Cause.** A record waits until its timestamps have passed, so that its tenant's recent searches need no bucket in an outage. Any number
could wait, and each flush took the other records from between them. The ID sets of every summary and listing grew to tens of thousands of
ranges. For a large tenant `State.Published` grew in the same way, toward the size at which it forgets IDs. And while the oldest record
waited, each tick and each summary scanned all records under the partition's lock.

**Fix.** A flush leaves at most 256 records of one tenant, and 1,024 in all, to wait. The oldest have precedence, and the others are flushed at
the usual age. While the oldest record has had a future timestamp, a scan of small tenants that finds nothing is repeated after a second at the earliest.

**Tests.** `TestFutureTimestampsDoNotFragmentTheIDSets`, `TestFutureTimestampsOfOneTenantDoNotEndTheWaitOfAnother` and
`TestFutureTimestampsDoNotCauseAScanAtEachEvent`.

**Cost.** A tenant with over 256 waiting pushes in a partition has future entries in the bucket. In an outage, its searches that overlap them get 503.
They reach at most 10 minutes past the start of the outage. Once four such tenants share a partition, that can apply to any tenant with future timestamps there.
A flush can start a second later.
