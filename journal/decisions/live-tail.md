# Live tail

## Problem

A tail must send each entry once, from every partition, although entries arrive with old or equal timestamps, pushes are
resent, and data moves from records to level-0 objects to tenant objects between any two polls.

## Options

Only the last one was built. The others were rejected on the cases named.

| Option | Why not |
| --- | --- |
| Repeat a query from the last timestamp | Misses every late entry, and entries that share the last timestamp |
| Distributors forward pushes to subscribers | A distributor that dies between the acknowledgment and the forward loses entries silently, and every node must know every tail |
| Replicas keep flushed records for a while | Changes the replica protocol, and the kept records still vanish with a restart or a retired partition |
| Track the record IDs that each notice covers | The IDs are shared by all tenants, and a flush takes the newest records too, so nearly every object would count as unread |
| Read new records by ID, and rescan new objects by `Arrival` | Chosen |

The follower lists the read set every 200 ms and reads the records that the previous listing lacked. It scans each new
level-0 object, and each recently created tenant object after a publish mark changes, for entries whose `Arrival` is at most
15 s before its last complete poll. That reads most entries once and some twice; a bounded history of identity hashes
removes the copies. Of evicted entries it keeps time ranges by stream hash, and an entry inside such a range is reported
as dropped, so that bounded memory never causes a repeat or a silent loss.

## What was wrong at first

- `Arrival` was assigned before the body was read, so a slow upload could be acknowledged over a minute after it. It is now
  assigned after the body, which leaves 7.5 s for the push and the rest of the 15 s for clock differences.
- Reading the manifest looked like a case for theory only. With it disabled,
  `TestTailSendsEachEntryOnceAcrossFlushesAndNodeFailures` lost entries in both of two runs: a flush and a compaction on a
  local store fit between two polls.

## Measurements

Three nodes of 256 MiB on one shared 32-core machine with a load average over 50. Three tenants ran at once for 20 s, each with
one tail, 300-byte lines in 50 pushes a second through the other nodes, and a cluster flush every 7 s. One run.

| Lines a second | Received once | Dropped | Delay p50 | p99 | Maximum |
| --- | --- | --- | --- | --- | --- |
| 50 | 1,000 of 1,000 | 0 | 105 ms | 205 ms | 216 ms |
| 5,000 | 100,000 of 100,000 | 0 | 120 ms | 224 ms | 260 ms |
| 20,000 | 400,000 of 400,000 | 0 | 166 ms | 359 ms | 499 ms |

Ten idle tails raised the CPU use of the three nodes together from 3.2% to 9.6% of a core.

## Remaining cost

Each poll transfers the header, 61 bytes, of every unflushed record of the tenant from two replicas, and the tails of one
tenant do not share polls. A list request that names the IDs to omit would make a poll proportional to what is new.

## Recognizing flushed pushes, and late entries

**Problem.** The tail reread every level-0 object for entries that had arrived in the last 15 s, and relied on its history of
105,000 entries to remove them. Above 7,000 entries a second the history had evicted some, and they were reported as dropped
although they had been sent (62% at 100,000 lines/s). A late entry inside an evicted time range was reported instead of sent. Every
publication also made the tail scan all new tenant objects, one 2 MB batch at a time, which is the likely cause of lags of minutes.

| Option | Result |
| --- | --- |
| A larger history | 12 MB for each tail at 100,000 lines/s, and it fails again at a higher rate |
| Compare the entry count of the read records with the section's | Wrong: a flush removes duplicates, so a missed record can hide behind a resend |
| Skip entries whose `Arrival` was read | Silent loss: at 1,000 pushes/s, two share a microsecond about once a second |
| Keep flushed records on the replicas for tails | Still needs the object path after a restart or a ring change |
| **Skip by `Arrival`, and compare a digest of each push** | Exact, with 24 bytes for each push. Only a push whose digest differs is read again |

For a late entry, the store decides: a resent entry has a copy with an earlier `Arrival`. The first version of that lookup selected
by timestamp, and failed in its first end-to-end test, where 5,000 lines share one. It now selects by identity hash.

The manifest is searched only if its sources name a level-0 object that the tail had not listed. A tail that cannot finish a read in
a minute sends what it has queued, and closes with a reason that says that entries are missing.
