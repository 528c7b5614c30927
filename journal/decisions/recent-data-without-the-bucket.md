# Recent searches make no bucket request

**Problem.** A 15-minute search needed the bucket for three reasons. Small tenants' objects were not cached. A replica had one mark for all
tenants, so each round of a large tenant invalidated every cached manifest. And a retired placement raised one watermark for all tenants, which
is why small tenants' searches stayed slow after a node's replacement.

## Options

| Option | Outcome |
| --- | --- |
| Keep a cached manifest while its marks hold | Built, for older ranges. Alone it helps no first search, and fails if the outage begins between a commit and the next search. |
| Replicas keep the notices of published objects | Not built. Large tenants have none, and the objects are deleted after the deletion delay. |
| Replicas read the manifest after each release | Not built. Six more GETs for a commit, and the same race. |
| The committer copies the root to two nodes, and sends the replicas its version | Chosen. Both precede the release, and a lost message only means a read of the bucket. |

The worker of a new object reads it from the bucket before the commit. That costs one GET for each 2 MiB, but serves every kind of commit with one hook.
Each process remembers the placements that it has seen retire, so the ring's format is unchanged. A node that starts later applies the watermark to all tenants.

On nine machines, caches of a quarter of the free space had filled in six minutes. The cache now takes three quarters, which the WAL counts as free. It evicts
unsearched tenants first, except for a sixteenth that keeps the smallest of them. That policy has only unit tests.

## Measurements

Single runs on a shared, busy machine. No run had a wrong answer. Later runs include other changes of the search path.

| `slow-bucket --scale 0.2 --node-cores 5`, 3 minutes | Other tenants' p50 / p99 | Worst incident p99 |
| --- | --- | --- |
| Before; six nodes on four cores | 781 / 2,061 ms | 5.1 s |
| After | 18 / 112 ms | 1.3 s |
| Later, with cores to spare | 17 / 94 ms | 0.29 s; all targets met |

| `bucket-outage --scale 0.2 --node-cores 5`, shortened; four cores | In the outage | Catch-up |
| --- | --- | --- |
| Before (scale 0.25, beside a test run) | Others fail from the start, and incident searches after a minute | Ended by the disk guard |
| After | No failure or 503. Others' p99 238 ms over the run. Incident searches slow down with the unflushed records, to over 2 s | Incident searches take up to 37 s or get 429, for 50 s |
| Later, with `maxSearchTime` at 10 s (not kept) | Searches for absent text stay below 0.5 s in its last 80 s | Up to 18 s, for 30 s |
| `99e19786`, with faster searches and flushes | All targets met | Up to 8 s, for 20 s; one 429 |
| The same, with that and weights of 15 for flushes and rounds (not kept) | | Up to 3.8 s |
| `99e19786`, with each replica flushing at twice the arrival rate (not kept) | All targets met | Up to 4.7 s. It still wrote 64 MB/s at first, against 80 |

| 30 nodes, 20 searches a second, one node replaced | p50 before / after it | p90 after it | Added bucket requests for a search |
| --- | --- | --- | --- |
| Before | 6 / 74 ms | 119 ms | 4.3 |
| After | 6 / 6 to 11 ms | 73 ms | 1.0 |

The tenants of the replaced partitions, about a quarter on 30 nodes, still read their manifest once a minute on each coordinator, until the replacement has left the range.
On 282 machines without this change, that read added 270 ms, because the proof that a tenant has no manifest listed eight endpoints one after another. They are now listed concurrently.

## What failed

- **Ignoring the ring version hid a rebuild.** An independent test restored a root together with its marker. After `admin rebuild`, recent searches omitted the recovered
  lines until their cached root expired. The ring version now applies to any root that a mark requires, which costs a GET for each tenant and coordinator.
- **Replacing the copies at a rebuild relied on a message that may be lost.** A holder that missed both a commit with a repeated version and the rebuild served its old
  copy until the tenant's next commit. A higher version for the rebuilt root does not help: it had one, but no replica required it. A rebuild now starts a *manifest epoch* in
  the ring, which is part of a copy's key. Every tenant then reads its root from the bucket until its next commit. A minimum version for each rebuilt tenant would spare the
  others, but the ring could never drop one without trusting a clock.
- **The catch-up misses the targets.** Flushes and rounds saturate the cores just when searches are dearest. The guess that the demotion of long tasks to the scan class
  causes the collapse explains a part of it at most. Untried: a stricter pace for all three replicas together, and the final encoding to the local disk during the outage.
- **Waiting for page copies** lengthened the time between the read and the write of a root. With a silent holder, 3 of 1,000 simulated seeds did not finish publishing.
- **An avoided node's objects** went to a substitute, which needed the bucket and was penalized, so its own objects moved too. The first retry now returns to the nodes with the bytes.
- **A start with 2 s of bucket latency** never ended, because the proof that there is no ring took over 5 s. It now takes about four minutes, mostly in sequential requests.
