# One rejected push made a node refuse other tenants' bursts

**Found by** an independent tester (a model), on the core.

**How it showed.** With WAL syncs of 150 ms, one expired line of one tenant made an idle cluster answer 429 to three quarters of another tenant's
burst, which was within 10 times its baseline.

**Cause.** The window takes its lowest latency for the cost of the disk. A push whose entries were all rejected touched no disk, and so made
every stored push look late. So did an abandoned push, and a large one whose size was subtracted from its latency.

**Fix.** Only the whole latency of a stored push can become the base.

**Test.** `TestPushThatStoresNothingDoesNotLowerTheBaseLatency` in `internal/write/distributor`.

**Cost.** On a node that gets only large pushes, the window tolerates more queueing.
