# Table nodes find the copies among recent entries

A few nodes hold a 128-bit digest of each checked entry of a large tenant's last six minutes. Flushers ask them which
entries of a [slice](slices.md) are new, the owner has them validate each commit, and counts ask them which uncommitted
entries are copies. `internal/storage/table/doc.go` has the invariants. The code came with `f2f2e2cf`.

## Problem

A resent push has copies in most objects of its original's time. Rounds and counts found them by reading those objects.
At `7bdf6f3e`, a count with a fifth of the pushes resent took 12 and 68 times as long as one without, in two runs. A
prototype kept all digests on the tenant's owner. At 3.7M lines/s that is 38 GB on one node, and the design with
several nodes had only run as a model.

## Load

The benchmarks of `internal/storage/table` use the real service, transport and catalog in one process, and a bucket in
memory with 25 ms for each request. They send 170 slices a second, open loop. A fifth of the rows repeat earlier ones.
Rows are generated, so hashing (1.0 µs for a line of 1,500 bytes) and the disk cache are not included. The figures are
the range of six runs of `f2f2e2cf` on an idle 32-core AMD EPYC virtual machine; the host was busy in the last two.

| Benchmark | Load | Result |
| --- | --- | --- |
| `BurstOfAllRanges` | 3.7M rows/s, 16 tables, 20 s of history | 4.1 to 4.8 cores for all nodes. From the claim to the commit: 0.46 to 0.48 s, p99 0.80 to 0.87 s |
| `BurstOfOneRange` | The owner's whole load and one table's, with 6 minutes: 122,400 objects, 83M rows | 0.46 to 0.57 cores, 2.6 GB. p99 1.25 to 1.34 s |
| `CountRows` | One table's part of a histogram: 150,000 rows in 126 calls | 17 to 26 ms on 4 threads |
| `Failover` | A new table loads 83M rows | 5.2 to 8.1 s on 4 threads, which also generate and send the rows |

No slice was encoded twice. The target for the backlog is 5 s at p99.

**The limit.** A row is probed three times: by its claim, its upload and its validation. Each probe misses the cache
once. With overlapping reads, a miss took 27 to 40 ns in the profiles, so a table node needs 0.03 cores for 231,000
rows/s. It sends and receives 8 MB/s, in 340 requests. The whole protocol takes 1.1 to 1.3 µs a row, which is 3% of the
40 µs that a line may cost, and ten times that limit. The probes are about 40% of it. The rest is the 5,400 requests a
second of all nodes, their CBOR, and the garbage collector. Nobody waits for that, so the work stopped there.

| Change of the loading, by itself | `Failover` on 2 shared threads, single runs |
| --- | --- |
| Each second's array doubles as it fills | 12.7 s. Rehashing and its page faults were over half |
| It grows once, to the size of a nearby second; the first slots of a batch are read ahead | 7.2 s |
| The same, but the rows come from 126 workers instead of one | 10.7 to 12.0 s: no nearby second is complete yet |
| The size comes from the objects' entry counts; no barrier between steps of 8,192 objects | 6.6 and 8.5 s |

## Counts

[Later changes](counts-of-a-burst.md) replaced the fallback that the table of decisions below describes.

`BenchmarkCountOfResends` in `internal/query` counts one service by level over 30 objects and 360 uncommitted pushes of
the benchmark's workload. The figures are CPU milliseconds of three nodes: the median and the worst of three runs, on a
shared machine.

| Resent pushes | Comparison, new records | Tables, new records | Comparison, same records | Tables, same records |
| --- | --- | --- | --- | --- |
| None | 11.8 (11.8) | 35.9 (37.0) | 9.6 (9.8) | 15.0 (18.0) |
| 2% | 32.4 (33.3) | 37.9 (74.9) | 26.7 (27.4) | 12.6 (17.9) |
| 20% | 83.3 (85.4) | 50.8 (56.1) | 76.5 (80.7) | 16.1 (16.1) |

A fifth of resends makes a count 1.1 to 1.4 times slower with tables, and 7 to 8 times without. **The first count of a
record costs three times as much if nothing is resent**, since it decompresses and hashes each selected line. Later
counts take the digests from a cache. The two methods are about equal at 2% of resends. Tables are used regardless,
because the comparison passes every uncommitted entry through one coordinator: 2.4 million in the largest burst.

`BenchmarkHistogramOfManySlices` has the base of five minutes of the burst: 51,000 checked and 51,000 spare objects. A count
took 560 ms of CPU time, of which 230 ms passed on the coordinator before its first task. Without the spare objects in its
list, and without a sort of the checked ones, that is 460 and 100 ms (single runs). The workers' part is divided among all
nodes. A cache of the base's totals on the owner would have to serve step edges at any 100 ms, and is not built.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| The name of a root | A digest of its checked objects | The table recomputes it after each delta, so a wrong base, a rollback or a rebuild needs no special case. Epoch, version and hash would not verify the delta |
| The root of a claim | None: the table's newest | A claim is advice. Flushers then need no stream of commits |
| Who sums a count | The tasks. A table only marks their copies | Tables see no series, every aggregate without an order works, and no further round trip collects totals. The first *source* with a row counts it, so a hedged task gets the same answer |
| A count that the tables refuse, or whose record disappears | Up to 512 overlapping objects, the comparison runs instead. Beyond that, the count waits up to 15 s, or starts again | At first it always ran. But at 1.8M lines/s on 33 machines, comparisons took over 60 s, and held the permits of other searches |
| A commit with an unknown outcome | Its slices are encoded again | The first attempt may apply at any later time. A second one could then add objects that compaction has replaced and deleted. It concerns about a second of slices when an owner fails |
| The silence before a replacement | 5 s instead of the planned 10 | A load takes 5 to 8 s, so 10 s would miss the 15 s of the target. The owner has no state to load |
| An unreadable object, or one with over 4M entries | It moves the horizon | Otherwise it would stop all commits, and with them the horizon |
| Memory | A sixth of `--memory-limit`, taken from the largest table's oldest second | Counts may have a quarter of that |
| Rounds on top of tables | Not built | Slices replace rounds |

Rejected by reasoning: a cheap fingerprint in front of the digest. It would spare counts the hashing of most lines. But
two uncommitted copies would need a further round trip, and all lines of one timestamp and push would share one probe
sequence.

## What the simulation found

`TestTableUnderRandomFaults` runs the real service, catalog and compactor, and checks each root and each count. Every
node has its own view of the roles. It found no wrong result: 10,000 seeds passed, and 4,000 more after purges and
rollbacks of the root had joined the faults. `scripts/check-mutations` removes 30 rules, and a test fails for each. The
simulation did find three losses of progress that the model lacked:

1. **Two slices at two owners waited for each other's claims** until their timeout. The model rejected every slice that it
   could not commit. A slice now returns to its flusher after 5 s, and after four such waits commits its copies as unchecked objects ([why](slices.md)).
2. **A table that is short of memory evicted a slice's oldest second with the slice's own rows**, in every attempt. After
   a second such verdict, the uploaded objects are committed unchecked.
3. **The usage read all neighbors of each slice** within the commit, after an abandonment or a rebuild. At full load those
   are tens of thousands of objects. Slices now take the upper bound without that comparison.

## What a cluster found

33 nodes of 6 cores ran `1f95f5f1` at 1.8M lines/s, and one was killed. Before that, a slice waited 0.3 to 0.5 s for its commit, and
the tables answered every count. A minute later the ring dropped the node's partition, and took it back after 7 s. That crossed the
boundary between 8 and 4 ranges. All tables loaded again, with twice the rows and beyond their memory, and publishing stalled for
over 30 s. The guess that a power of two "seldom changes" was wrong for exactly the event that matters.

Down nodes now count toward the ranges. And unless a table's node is silent, its successor must have been the choice for 30 s, in
the last 20 of which the owner has it load. That also covers a node that returns or joins.

## Not done

- A failed table node stops the claims, and so the encoding, of its tenant for 10 to 13 s, by the figures above. A standby
  that gets the same rows would remove the load, for twice the memory.
- A flusher hashes again what a count has hashed on the same node.
- The comparison stays for small tenants, old timestamps and functions that depend on order, so counts have two methods.
