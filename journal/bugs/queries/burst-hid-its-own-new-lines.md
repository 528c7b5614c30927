# An overloading burst could not find its own new lines

**Found by** the scenario `overload-3x` (KB69).

**How it showed.** During the burst, 11 of 50 searches for a push that was just acknowledged got an answer. The others got 429 or took over 5 s.

**Causes, and fixes.**

| Cause | Fix |
| --- | --- |
| Within a tenant, a search lost at most 300 ms of priority by computing, so a short one waited for every older scan | It drops by a level after 30 ms and 120 ms of CPU time. One in 8 turns goes to the oldest such search, so that none starves |
| A query that became a scan after 500 ms was not refused. Under overload each listing takes that long, so the window of scans limited nothing | A query always asks before its first tasks |
| Each scan is in the window of cheap queries until it has its listing. That window shrank to 6, and refused the cheap ones | Its limit is at least 32 while a scan of the tenant is late |
| A read of one millisecond counted each overlapping section whole, and so was a scan | A log search counts the queried part of a section's time range, and at least 1/32 |
| A tenant's tasks got preemptible memory oldest first, each for a second | The one with the least estimated cost goes first. The regular class still serves the oldest |

**Tried, and dropped.** A fixed minimum of 24 for cheap queries raised their latency in a flood from 1 s to 2.4 s.

**Tests.** `TestShortSearchOvertakesItsTenantsCostlySearchesAmongManyTenants`, `TestFloodOfShortSearchesDoesNotStarveALongerOneOfTheirTenant`,
`TestSmallTaskOvertakesTheOlderLargeOnesOfItsTenant`, `TestScansWithSlowListingsAreRefusedInsteadOfCheapQueries` and `TestCostOfASectionFollowsTheQueriedPartOfItsTimeRange`.
[The decision](../../decisions/overload-by-a-burst.md) has the measurements.

21 of 100 probes still failed, until [the backlog was bounded](../ingestion/overload-accepted-more-than-it-published.md).

**Cost.** A scan can be refused after its listing, however long that took. Beside a flood of its tenant's short searches, a long one gets two thirds
of the time. A section with a few late lines spans more time than most of its lines, so a scan of it can count as cheap.

**A regression.** That share was an eighth at first. An independent tester (a model) showed that four loops of short searches then delayed their tenant's search of 0.2 s to 6 to 16 s, beside 24
busy tenants, against 2.1 to 3.3 s before. With half, one run had 4.7 to 6.6 s, and 3.4 s without the short searches. The tester's script, whose limit is 5 s, still fails.

Turns were the wrong unit: each listing of 0.1 ms waited for a slice of 1 ms, while a long search's time depended on the size of the short ones' steps. The oldest long search now gets
two thirds of the tenant's time. `TestShortSearchesLeaveALongerOneTwoThirdsOfTheirTenantsTime` went from 1.29 s to 0.80 s, and `TestBriefStepsDoNotEachWaitForATimeSliceOfACostlySearch` failed before.
The script's limit depends on placement and on the machine. In one run, the binary from before the regression failed it too: 5.6 to 6.5 s, and 5.4 s without the short searches.
A draft with three quarters took 5.3 to 9.0 s, and 4.8 s without them. So no run on real processes shows a gain.

## Beside a large backlog

**Found by** a developer (a model), in `overload-3x`, after [the threshold of refusals was raised](../ingestion/backlog-limit-refused-bursts-that-fit.md). In two runs, 10 of 110 and 16 of 45 probes failed.

**Cause.** A probe does not read the backlog, but it waited for the tasks that do. A task kept its level for its first 30 ms, and one level is served oldest first. Two nodes' goroutine dumps
each showed 25 to 35 tasks that had not started, while searches got about 0.17 cores.

**Fix.** A lagging tenant's tasks drop by a level after 2, 4, 8 and 15 ms too. The oldest one that has dropped keeps its share. Its long tasks are charged fivefold instead of fourfold: beside the
smaller backlog of the new limit they finish as searches instead of scans, and the model's accepted rate fell to 79% of its capacity.

**Tests.** `TestBriefSearchOfALaggingTenantOvertakesTheQueuedTasksOfItsScans` failed before. `TestFloodOfBriefSearchesDoesNotStarveAShortOneOfALaggingTenant` fails without that share.
That limit was reverted; [the figures without it](../ingestion/overload-backlog-drained-slowly.md#after-the-revert) still have failed probes at 3 times the capacity.

**Cost.** A lagging tenant's tasks of 2 to 30 ms follow its briefer ones, and its long ones get a fifth less time.
