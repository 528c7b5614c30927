# One large scan as workers are added

**Problem.** On 29 one-core machines, three times the workers made a scan of 5.8 GB only 1.4 times as fast.

It was profiled on one shared 32-core machine: 12 nodes, each pinned to a core with `GOMAXPROCS=1`, a bucket with 20 ms of
latency, and `sum(bytes_over_time({cluster=~".+"} | json | __error__="" [3h]))` over 6.3 GB in 403 cells. A patched build
set the number of workers and logged every task.

## Causes

With equal cores the old version already scaled: 6.9, 3.8 and 2.0 s with 3, 6 and 12 workers. The guess of a serial merge
was wrong, and so was that of `maxTasksInFlight`. The trace of 12 workers showed four other losses.

| Cause | Evidence | Change |
| --- | --- | --- |
| Cells were assigned by index | Workers got 428 to 636 MB, and ended after 1.46 to 2.02 s. With busy loops on two cores, ten workers ended by 1.83 s and the last after 2.82 s. | A worker steals from the heaviest queue. Cells start heaviest first, and at the end a worker holds only one more than it has cores. All workers then end within 40 ms. |
| Planning is serial | The first cell started after 164 to 251 ms. Each cut sorted the footprints three times, and built both sides of three candidates. | Quickselect, and only the chosen cut is built: 79 to 105 ms. |
| A worker's four tasks had one priority | They shared the core, ended together, and then all waited for the bucket. | The priority grows with each task. |
| A large query hedged only after 5 s | Not seen in this trace; it follows from the code. | A task is hedged after three times the mean of its peers. |

Apart from planning, the changes were measured only together. Stealing only with an empty queue was 12% above the ideal
time in `TestDispatcherBalancesUnequalWorkers`, because the slow workers were left with heavy cells. A worker now also
steals when the heaviest queue is twice its own, which is within 10%.

## Result

Five of the 12 cores also ran a busy loop. Seconds, as the median and range of three alternating rounds. Each round has
one cold query after a restart and two warm ones.

| Workers | Cold, before | Cold, after | Warm, before | Warm, after |
| --- | --- | --- | --- | --- |
| 4 | 8.3 (8.0 to 9.1) | 6.8 (6.0 to 7.8) | 7.4 (6.5 to 9.6) | 6.3 (4.3 to 7.0) |
| 8 | 5.9 (4.9 to 6.6) | 3.6 (3.2 to 4.0) | 4.5 (3.5 to 5.5) | 2.6 (2.4 to 2.9) |
| 12 | 4.1 (4.1 to 4.5) | 2.4 (2.3 to 2.5) | 2.8 (2.5 to 3.1) | 1.8 (1.6 to 1.9) |
| Gain from 4 to 12 | 2.0 | 2.9 | 2.7 | 3.6 |

The warm gain exceeds 3 because more workers have more cache, and at least half of the first four were slow. With equal
cores, one round gave 2.6 (cold) and 3.0 (warm) before, and 2.1 and 2.5 after: every time was shorter, those with 4 workers
most. The 1.4 of the real machines was not reproduced.

## Not done

- **A cold scan read 1.9 GB of a tenant that has about 1.1 GB.** Cuts by key cross one block of every overlapping object,
  and both cells read it. Larger cells would reduce that, but leave fewer to steal. Where the bucket's bandwidth is the
  limit, more workers gain nothing.
- The remaining 80 ms of selection and planning could overlap the scan, at the price of the heaviest-first order.
