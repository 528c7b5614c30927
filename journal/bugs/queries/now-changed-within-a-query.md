# The template function `now` changed within a query

**Found by** an independent tester (a model), on the clients.

**How it showed.** With a filter on an age that was computed from `now`, 30 to 53 of 1,000 lines lacked the `line_format` after it.

**Cause.** A worker filters an entry, and the coordinator runs the stages again to build the result. Each call read the clock, so
the filter could reject the entry in the second run, which ended there.

**Fix.** A log query reads the clock once, and sends that time to its workers, in a new field of the tasks. A tail needs the running
clock, so the second run also continues after a filter. A metric query evaluates each entry once, and is unchanged.

**Tests.** `TestTemplatesOfLogQueryShareOneCurrentTime`, `TestEntryThatAgesAfterItsMatchGetsAllStages`.
