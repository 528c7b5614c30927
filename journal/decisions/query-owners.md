# Several query owners, and a CPU class for narrow searches

## Problem

In [the short production burst](../measurements/full-size-short-burst.md), text searches ran for 1.6 to 3 s, and the gate refused 49 attempts a second. The phases in the slow-query log,
the metrics and a trace of the owner gave these causes:

| Cause | Evidence | Change |
| --- | --- | --- |
| The owner was saturated | It sent 5,300 tasks a second beside its share of pushes and slices. A goroutine waited 20 ms to run at p90, and the last task of a scatter was on a different node each time | 42fd354e: a further owner for each 24 partitions. Those divide the log queries |
| 8 permits are too few for a wide shard | 6 searches a second need 10 to 18 at that duration, and the cluster was a quarter idle | Each owner has its own gate |
| Short steps waited behind the tenant's tasks | A search of 10 s of data spent about 1 s outside its phases. On three saturated local nodes, a probe spent 3 s there | 416bed7a: the class `narrow` |
| Copies of the manifest were late | 5% of the text searches waited over 0.75 s for the manifest, and 1% for the timeout of 2 s. Two fixed workers served it, on the connections for bulk data | 4daaf7bc: the first owner has a copy too, and reads use the connection for queries |
| A quarter of the counts listed again | The WAL kept released records for about 7 s, so commits were not the cause. The replans began with the hedges, and a hedge can go to a replica that lacks the records | 2c78a8f7: such a hedge cannot win for 2 s. This cause is inferred |

## Options

| Option | Result |
| --- | --- |
| More permits on one owner | It would have added work to a saturated node |
| One owner for each class | The probes alone were four fifths of the tasks |
| Any node coordinates | Equal queries would share nothing, and no node would see an overload |
| **Owners by a hash of the request** | Equal queries still meet. Each further owner fetches and decodes every root, twice a second |
| Counts on the further owners too | Not done. They are two a second, and use the first owner's cached roots and pages |

A limit that an operator has set still holds for the cluster: the owners divide it. Only the default grows. A limit that is set to 64 counts as the default.

The class `narrow` has the weight 15 beside 20 for other searches, and a task leaves it after 10 ms. A lead in the queue of one class, which narrow tasks had before, cannot
do that: a short lead fails in an overload, and a long one lets a flood of them starve the tenant's other searches.

## Results

The whole production run of 4ea045b6 had all of these changes. None was measured by itself.

| In the burst | Before, in the short run | With them |
| --- | --- | --- |
| Failed probes; their p50 in each minute | 133 of 5,940; 0.8 to 10 s | None of 11,098; 0.34 to 0.41 s |
| Text searches in its first minute, p50; failed | 14 to 25 s; 35% | 1.0 to 1.2 s; none |
| Text searches in its other minutes | Most failed | 1.1 to 6.2 s; 3% |
| Counts in its other minutes | 9 to 15 s in the second minute; 40% | 9 to over 45 s; 27% |
| Other tenants' searches, p99 in each minute | 1.2 to 2.3 s | 0.5 to 1.5 s |

**Several owners made the manifest the bottleneck.** From about second 75 of the burst, the manifest took 0.8 to 1.9 s of a text search on average, and a quarter of the logged ones
reached the timeout of 2 s for a copy. One owner had 105 reads of pages waiting, each on two holders. The holders' disk caches had probably stalled, but no dump shows that. Two changes followed, and have not
run at full size: holders keep a large tenant's new copies in memory, and a page is read from the bucket after 150 ms. The counts still listed again in a third of their attempts, so hedges were not the only cause.

## A stall and a rolling restart

`--scenario stall --duration 130s` and `--scenario rolling-restart --duration 180s`, both with `--rate 8000`, two alternating runs each, on three virtual CPUs of a host with a load average of 60 to 95.
No search failed, and no answer was wrong. Every miss came after second 120, when the first level-0 objects are published.

| | c5c249a5 with slices | 4638d9d8 |
| --- | --- | --- |
| Stall: 429s of searches; slowest probe | 46, 229; 0.5, 2.2 s | 29, 266; 2.0, 2.7 s |
| Rolling restart: 429s of searches; slowest probe | 891, 132; 2.0, 0.8 s | 0, 44; 0.4, 1.2 s |
| Runs that met the targets: stall; rolling restart | 1; 0 | 1; 1 |

**The stall shows no gain at this size.** Other tenants' median search was about 10 ms slower in most windows, probably by the further round trip of partition tasks. At full size it was 58 to 61 ms, against 62 ms.
