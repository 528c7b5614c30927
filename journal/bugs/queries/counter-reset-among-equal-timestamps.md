# `rate_counter` counted a reset twice

An independent tester (a model), on histories, pushed a counter with timestamps in whole seconds and a reset within one second. The
rate was 16,707 per second instead of 4.

**Cause.** A partial had only values and timestamps, so equal timestamps were sorted by value: 99 | 100, 0 | 1 became 99 | 0, 100 | 1.

**Fix.** Each sample carries its stream and entry order, as in `first_over_time`. That is a new statistic in the partial, which queries use from
cluster version 2 on. Until `finalize-upgrade`, the order is still by value.

**Cost.** A sample takes 48 bytes of memory instead of 16. Like the other functions that depend on order, `rate_counter` lists the
fingerprints of all its entries and caches no aggregates, since a subtracted copy cannot restore the order of the first one.
Over 500,000 compacted lines on three busy cores, ten uncached queries took 0.24 to 0.54 s, and 0.26 to 0.45 s on `b4d8a7ee`.

**Failed attempt.** Sorting each pane alone is wrong: the two panes that all windows share interleave. `TestRangeQueryEqualsInstantQueriesHoweverSplit` showed that.

**Test.** `TestCounterRateOrdersEqualTimestampsByFirstArrival`. Its sibling for cluster version 1 pins the former result on the same samples.

**Still open.** A node of 256 MiB refuses 800,000 samples, which fitted before. `TestCounterRateTakesAsManySamplesAsInClusterVersion1` is expected to fail. Only tied samples need an order,
but a worker cannot know whether another one has the same timestamp, so a fix needs a second pass over those.
