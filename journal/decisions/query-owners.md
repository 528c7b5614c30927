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
