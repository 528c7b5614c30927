# An overloaded cluster accepted more than it could publish

**Found by** the scenarios `overload-1.5x` and `overload-3x` (KB69 to KB80).

**How it showed.** The backlog of a burst grew for as long as it lasted. Its searches took up to a minute, and half of those for new lines failed.

**Causes, and fixes.**

| Cause | Fix |
| --- | --- |
| The backpressure was off, after runs that were overloads themselves | It is always on |
| Its limit followed the share of writes, which includes all time outside the slots. Beside searches it fell to the baseline | It follows the backlog: the whole burst at half of the bound, and the baseline at the bound |
| Any dip of that share replaced the bound with twice the present backlog | Only 2 s of spare CPU time do, or a backlog of its usual size. That size is the peak of 10 s |
| Scans of the backlog took half of the slots from the rounds | From three quarters of the bound, they are charged fourfold after 30 ms, and one late query lowers their window to 6. The replica's node tells the window's owner |
| Long queries filled the window of cheap ones during their listings | Range queries of over 10 s have their own window |

The last two use values of the lease message that need cluster version 2. [The decision](../../decisions/overload-by-a-burst.md#turned-on) has the measurements.

**Tests.** `TestOverloadRefusesOnlyTheExcessAndEndsWithinThirtySeconds` runs the scheduler, the limiter and the backpressure on virtual time. It replaces
`TestBurstWithinTenTimesIsAcceptedByAnOverloadedNode`, which filled the window for good, so that no design with bounded memory could pass it. It does not cover the node's wiring
or the latency of refusals. Also `TestFloodOfItsOwnSearchesLeavesTheBacklogOfABurstBounded`, `TestOnlyTheCostlySearchesOfALaggingTenantYieldToRounds`,
`TestLaggingTenantGetsFewScansBesideALateOne` and `TestLateQueriesOfLongRangesRefuseNoSearchForNewLines`.

**Cost.** An overload refuses lines that it used to accept and publish late. It also [refused bursts that fit](backlog-limit-refused-bursts-that-fit.md), so refusals now start at a higher threshold.

**Open.** Searches keep a share of the CPU time, so a flood of them can cause the refusal of a burst that fits alone, and delay its new lines by over 5 s.
`TestFloodOfSearchesRefusesNoBurstThatFitsAlone` is expected to fail. In the model, another tenant's flood let the backlog reach 2.4 GB before the limit began. KB72 to KB80 were not run again.
