# The owner coordinates the slices of a tenant

The owner chooses the table nodes and reserves the records of each [slice](slices.md). A slice that waits for the holder of a copy commits its
checked objects at once. Each [table](table-nodes.md) has a standby. None of this decides what is stored: the validation against one root still does.

## Problem

In [the production run of 94c957e7](../measurements/full-size-with-slices.md), slices committed 3.2M of 5.8M lines/s. For 131 commits a second, 149 slices were
rejected and 62 encoded again. That run's metrics had no causes. These follow from its logs and the code, and were removed together.

| Cause | Evidence | Change |
| --- | --- | --- |
| Each node chose the table nodes from its own view of slow nodes. Claims went to other tables than validations, and a table that some flushers omitted loaded their rows under a lock that claims needed | One table loaded 50,000 rows/s throughout the baseline, and was named in 3,527 timeouts of claims | The owner decides, and each request carries the latest layout (`43abdc4e`) |
| Nodes also disagreed about the owner | 835 slices timed out with "the manifest has changed since the validation" | One list of slow nodes. A node that is not the owner forwards the call |
| Two replicas sliced the same records when their summaries were late. The two slices then rejected each other twice a second | 3,059 slices found a record already released; 871 were rejected for a whole minute | Reservations at the owner. A conflict is final, so no slice is claimed twice for one write |
| A slice waited for the holders of its copies, and those for theirs. With a few hedged pushes, every slice waits for the slowest flusher | Reasoning only | Checked objects never wait |
| A moved table lost its claims | [Known](slices.md#what-went-wrong) | Flushers restore them, and send them to the standby |
| Table calls waited for CPU slots of the class that encodes, on the connection of object transfers | Reasoning only | No slot, and a connection of their own |
| Each summary scanned a large tenant's backlog for small tenants' records | 7.8% of all CPU time | One queue for each class (`3edc63e0`) |

## Result

One run of `d6a115ef` on the same 126 nodes, with a burst of 150 s and a kill. It had no standbys yet, and others had changed the push and read paths too.

| In the burst | `94c957e7` | `d6a115ef` |
| --- | --- | --- |
| Acknowledged lines/s | 5.8M | 7.4M |
| Records on all replicas | 647 GB, growing | 52 to 74 GB, steady |
| Slices committed a second | 131 | 280 to 310 |
| Encoded again | 62 | 0 before the kill, at most 1 after it |
| `Replica.advance`, share of the CPU time | 9.8% | 1.8% |
| Lines of all large tenants that were committed within 5 s; 15 s | Not measured | 46 to 70%; 98.7 to 100% |

**The target of 5 s at p99 is missed.** The ages include about 60 smaller tenants, whose slices take up to 10 s to fill. On average, a
slice took 0.05 s to reserve, 1.0 s to write (0.1 s of it the claim), 0.1 s to send its rows, and 1.3 to 2.0 s to commit. The owner's commits
took 0.6 s on average over its tenants. They included a wait of up to 0.5 s for the receipts of all replicas, which the next commit no longer shares (`80853ca3`).

A second run, with standbys and a burst of 5 minutes, committed 5.5M to 6.2M lines/s in slices, with 44 to 63 GB on the replicas. In each 30 s, 37 to 84% of those lines were
committed within 5 s, and at least 99.8% within 15 s. The slow periods had 0.4 to 0.6 s for each write of the largest tenant's owner, which lost a fifth of its CPU time.
Four slices were encoded again, until the tables ran out of memory near the end. Then 107 were, because each new second evicted about ten from before the burst, and the
horizon passed the margin of their claims. A full table now has a margin of 90 s instead of 30; that has not run at this size.

An overload of 20 nodes with a kill, at `502c8e73`, sent no large tenant to level 0, and encoded two slices again.

`BenchmarkBurstOfAllRanges` loads the owner and the tables alone: 170 slices and 3.7M rows a second from 126 flushers, for 16 ranges. A write takes 0.7 s, and
3 s on 8 slow flushers. Each slice repeats a few rows of four uncommitted ones. Three runs each, alternately, on an idle 32-core AMD EPYC machine:

| | From the start of a slice to its commit: p50 | p99 | Cores of all nodes | Writes per slice |
| --- | --- | --- | --- | --- |
| `c5c249a5` | 2.26 to 2.31 s | 3.70 to 3.73 s | 6.8 to 7.7 | 1 |
| `38716d78`, with standbys | 1.22 to 1.28 s | 3.60 to 3.69 s | 9.7 to 10.9 | 1 |

The early commit of checked objects halves the median. The p99 is the slow flushers' own write. The standbys add 3 cores, which is 0.3% of that cluster. On 3 cores, which
suffice for the old code with a sixteenth of the rows, the new code was saturated: claims timed out, and slices took 1.2 to 1.4 writes.

## Options

| Question | Choice | Reason |
| --- | --- | --- |
| Encode without waiting for the claim | No | The wait is 0.1 s of 3 or more. With hedged pushes most slices have a copy, and each would be encoded twice |
| A spare object whose holder never comes | Its entries are written again, without those that the slice has committed | It used to become unchecked after 20 s. Writing it again was then a source of further conflicts, which restored claims remove |
| A table lacks the rows of a slice | The flusher sends them again | A load from a slow flusher delays the whole group |
| An outage of the bucket or a table after the upload | The same objects are submitted for 4 minutes | They were discarded after one |
| Standbys | Always, if a third node exists | A load took 5 to 8 s on an idle machine, and 29 CPU seconds on a busy one. They double the tables' memory and calls. With three local nodes, commits resumed 6.5 s after a pause of the table node, and 5.9 s after one of the owner |
| Claims at the standby | Sent, but not renewed | Only a planned switch needs them, and only the last second's |
| Listing each root | From its changes (`014840e6`) | A whole listing took about 55 ms for each commit |

## Wrong guesses

- **No request or ring change may select level 0.** That was the first rule. But a flush concerns all tenants, and hung behind one whose objects could not be read.
  It now falls back after 45 s without any published record of that tenant in the partition, which an overload does not cause (`f6c9dfdf`).
- **A reservation can simply expire.** A flusher whose uploads failed got its records back before its peer did, every time. A failed slice now releases them.
- **Peers can help as soon as one slice waits.** The first replica starts three at once, so 22 of 60 slices repeated records.

## Not done

- A commit with an unknown outcome still encodes its slices again. It concerns about a second of slices when an owner fails.
- A takeover from a slow but living flusher gives common records to two slices once the reservation has lapsed. That caused most of the remaining repetitions.
