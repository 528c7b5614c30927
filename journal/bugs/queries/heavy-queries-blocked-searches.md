# Heavy queries blocked the search of a new line

**Found by** an independent tester (a model), on overload.

**How it showed.** On three nodes of one core, a search got no answer in 37 s beside 6 heavy queries of its own tenant, or of each of
16 small tenants. Beside those of two large tenants it took up to 11 s.

**Cause.** A task keeps its memory until it ends, which can take minutes, and a few fill the class. The protected part and the overcommit
are granted by tenant, and cover one busy tenant. The queue served the tenant that would hold the least, so small tasks starved a larger one.

**Fix.**

- A task that cannot get its class also waits for a preemptible one, and starts with whichever comes first. If it is still there after
  a time limit and another task waits, it restarts. The limits are on elapsed time, since a holder may get no CPU time at all.
- These classes serve tenants by what they hold and for how long they have held, whatever the size of the request.
- By reading, some hundred heavy queries also fill the class of compiled queries. They now get 429 once half of its protected part is in use.

The three searches then took at most 0.33, 0.39 and 0.15 s, in two runs.

**Not built.** A cap on the memory of heavy tasks would miss costly searches, which nothing classifies, and lower the concurrency of heavy queries.

**Cost.** Only while memory is short: a heavy query's task can lose 250 ms of work, and a search's task 3 s. Tasks can hold up to 16% more of the
budget, from unused reserves. No message has changed: a worker recognizes a young heavy query by its late priority.
In one run of 80 s, 16 tenants with 6 heavy queries each got 505 answers instead of 553.

**What remains (open).** With 6 costly log searches of each of 16 tenants, which are not classified as heavy, another tenant's search took at most 2.4 s,
but that of one of the 16 took up to 29 s. Each of its older searches precedes it for 500 ms of CPU time, at a sixteenth of a core.
An attempt let a long search precede only those younger than 1 s, and served a tenant's newest task first with preemptible memory. That still left
14 s, and its effect on an overload of ordinary searches was not measured, so it was not kept.
[Levels by CPU time](burst-hid-its-own-new-lines.md) have since ended the wait for a slot. In three pairs of runs, the slowest such search took 16, 13 and 5.5 s
instead of 31, 25 and 32 s; those runs also had [a dropped change](preemptible-memory-delayed-tiny-searches.md). The rest is probably the wait for preemptible memory,
behind tasks of the same size that have not run yet. `TestShortTaskDoesNotWaitForItsTenantsLongOnesAmongManyTenants` is expected to fail.

**Tests.** `TestShortTaskDoesNotWaitForLongOnes`, `TestSmallTasksOfManyTenantsDoNotStarveALargeOne`, `TestSearchDoesNotWaitForTheMemoryOfLongTasks`
and `TestHeavyQueriesOfManyTenantsLeaveMemoryForSearches`.
