# Pushes on a saturated node

At [an eighth of the production load](../measurements/eighth-of-production.md), push p99 was seconds for all tenants. Two execution traces
of 3 s from a run of a70f1444 showed where pushes waited.

| Wait | Longest in the traces | Change |
| --- | --- | --- |
| For a CPU slot | 3.0 s | Beside searches and publishing, pushes had 29% of the slots. Those within baselines now have 70%. Bursts, and pushes that compute for over 20 ms, keep the old weight in the class `heavy_push`. A node above a saturation of 0.75 also forwards a growing fraction to peers with room, in its own zone first. |
| For the replicas | 0.6 s | The WAL's writer was over 90% busy. It began up to 12 segments a second, each with several syncs. Segments now grow with the log, to 64 MiB. The queued entries were one buffer, which was copied under the partition's lock when it grew. They are now chunks. |
| For the check of the settings, one round trip | 52 ms | None |
| In the runtime's run queues | 31 ms | None |

## Measurements

Three nodes, two of which shared one CPU, with 300 tenants and a small tenant's 10x burst for 50 s. There was one run each, on a machine
with a load average of over 100. The weight and the forwarding were not measured apart, and the WAL was unchanged.

| Lines/s | Version | Other tenants' push p99 | Refused pushes | Histogram p99 |
| --- | --- | --- | --- | --- |
| 46,000 | Before | 2,061 ms | 149 | 349 ms |
| 46,000 | After | 290 ms | 0 | 538 ms |
| 32,000 | Before | 106 ms | 0 | 206 ms |
| 32,000 | After | 151 ms | 0 | 746 ms |

So the collapse is gone at the higher rate, the target of 250 ms is still missed there, and searches are slower. Single runs cannot tell
whether the lower rate shows a cost or noise.

The WAL alone got 3,000 entries of 64 KiB a second, and released 375 MiB at a time from 1.3 GiB. These are two alternating runs each.

| | Longest call of `Append` | Commit p99 | CPU-seconds in 10 s |
| --- | --- | --- | --- |
| Before | 99, 428 ms | 107, 82 ms | 4.5, 4.1 |
| After | 1.3, 1.0 ms | 53, 8 ms | 2.9, 2.2 |

Released files that wait for reuse can now take 512 MiB instead of 64.

## Not built

- **A bound on background bytes in flight.** The links were near their limit, but round trips stayed short. On one node, 34 of 46 silent connections
  were those for records, and several peers often reported one node at once. A stalled append fits that better than a full link; it is not proven.
- **More processors than cores**, so that goroutines without a slot never queue. It was the first guess, and the traces refuted it.
