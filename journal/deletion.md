# Deletion

**Problem.** Lines must leave every answer at once and the storage later, although seven kinds of writers (flush, pack, publish,
round, recheck, merge, join) may be paused with a copy, and clients resend. Nothing here was measured for speed; the options were
compared by the requests they add and by the counterexamples they admit.

## How a coordinator learns of a request

| Option | Result |
| --- | --- |
| Announce to all nodes | A paused node serves the lines until its next poll, up to 4 s; without the bucket, forever. |
| Refuse queries when the settings are older than a lease | Ends searches of recent data during an outage of the bucket, for all tenants. |
| Store requests in the manifest | Queries of recent ranges read no manifest, and would have to. |
| **A version in each listing** | The 204 waits for a quorum of the tenant's partitions. No request and no byte for other tenants. |

It has one gap: a coordinator and a quorum of every partition of an entirely new shard would all have to follow a ring change
while none of them can read the settings.

## Who removes the lines

Filtering in every writer would put a settings dependency into each, and a paused one would still commit old output. Instead no writer
knows of deletions. Queries always filter, in the one function that selects a block's rows, and a purge rewrites objects one for one.
The price is that the output of a later compaction is scanned once more.

An object first recorded the settings version of the last purge. That fails for a retention, whose end moves, and for a restored
backup whose settings are older than its manifests. It now records a digest of the deletions, each cut to the object's time range.
That describes the content only, so one mechanism serves requests and stream retentions.

Rewriting a shared level-0 object would need a new kind of notice. Publishing all of them needs no protocol, but costs a commit for each
tenant, so passes are spaced by ten times its duration, up to the compaction interval. Publishing only the affected series is the next step.

## What failed

- Sending no summary location did not disable a summary: workers used their cached directory. The process-level test, which fills
  the caches first, counted 3,480 lines instead of 3,040.
- A tenant's second request never finished. The first guess was the spacing of passes (publishing 1,000 tenants took 3 s), so idle time
  now counts as credit. The cause was that recording a digest added a listed object again, which a closed epoch refuses.
- A count's probe searched only the first span of a stream, so resent lines after a deleted one counted twice. The promise check found it.
- Releasing WAL entries erases nothing. The active segment, up to 32 free files and the ends of reused files keep them.
