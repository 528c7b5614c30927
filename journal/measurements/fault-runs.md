# Fault runs on real machines

Twelve two-core machines in three zones, four one-core stores with 20 ms of added latency, and the 1/100 load with
retrying clients and continuous readers. The schedule had 100 random faults: 18 slow disks, 17 partitions, 15 power
losses, 14 power losses with an emptied disk, 13 one-way partitions, 13 pauses, 9 clock changes and 1 destroyed machine.
Then a zone was lost, and then every node lost power.

**First run (6df97a4).** No violation, but searches collapsed after the first publish. Each published object spanned the
whole batch's time range, so a short search read all of them. Publishing now slices by time.

**Second run (bab046d).** 43.2 million lines, and no violation in 16,525 answers. The counts of all 300 tenants and a
million lines were verified. There were 1.027 level-0 copies for each entry.

| Phase | Pushes | Searches |
| --- | --- | --- |
| Single faults, through healthy nodes | None failed; p99 36 ms, at most 364 ms | None failed; p99 2.1 to 2.9 s |
| Loss of a zone | None failed; p99 83 ms | None failed; at most 7.4 s |
| Power loss of every node | Resumed after 6 to 8 s | Slow for 3 minutes, and 144 failed |

The last phase started with cold caches and saturated the stores; `saturated-object-store.md` has the fix, which was
measured on one machine only. The independent checker ran alongside. Its safety checks passed. Its liveness check failed
because compacting the benchmark's 65 GB exceeded its timeout of 2 minutes.

**The independent checker on 7b7ea78.** Six two-core machines, 4 minutes, and 20 faults: 9 power losses with an emptied
disk, 6 without, 4 partitions and a pause. Every check passed over 15,545 answers, the liveness check included. The run
provoked no 429, so it did not test that a 429 stores nothing.

**The independent checker on b706df3.** Six one-core machines, 4 minutes, and 19 faults: 5 power losses with an emptied
disk, 6 without, 6 partitions and 2 pauses. Every check passed over 12,506 answers, and none of the 1,464 pushes that got
429 stored anything. A rolling upgrade from 4afb4fb to 8b8be0d under load, on 12 and on 33 processes, had no violation
and no failed operation.
