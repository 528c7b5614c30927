# Independent promise check

## Problem

The project's own checker, simulation and tests were written together with the code, and can share its wrong
assumptions. This check was written independently of that code, from the promises and the HTTP API.

## Method

**Recorder and checker.** A standalone program with no code from this repository pushes for five tenants, one of them
over its rate. Pushes mix coarse and fine timestamps, ties, repeated lines, metadata, entries up to 3 days old, and
idempotency keys. They are retried through other nodes, resent at any later time, and rebatched. Readers run log
queries, counts, series and live tails, while other clients force flushes and compactions with `deletion_delay=0s`.

Every answer is checked against two bounds: it must hold what was acknowledged before the request began, and only what
was sent before it ended and was not refused. Order is checked within a push, between pushes that did not overlap, and
against earlier answers. After the faults, every line is read before and after a last compaction.

To check the checker, three bugs were planted: a listing that omits 1 record in 200, an identity that changes in 1 push
in 20, and a reversed arrival order. A run of 8 s reported each of them.

**Faults**, in 22 runs of 60 to 150 s, on 3 to 9 nodes, with 1,600 to 10,000 lines/s:

| Kind | Faults |
| --- | --- |
| Process | SIGKILL of one, two or all nodes; SIGTERM; SIGSTOP for up to 13 s |
| Disk | Empty or older data directory; WAL bytes overwritten while the node is down or running; a limit of 1 MiB |
| Network, through a proxy on each link | Isolation, one direction only, one link, one node from the bucket, stalls, resets |
| Object store | Killed, paused, slow, 30% errors, 30% lost replies |
| Ring | Join, removal, replacement, a node that never returns or is declared lost, shard resizing, two processes with one node ID |
| Other | 256 MiB of memory; the race detector |

**Other checks.** Reading the querier, distributor, replica, catalog and compactor for races. Extreme data on nodes of
256 MiB. `test/differential`, which generates each query together with the function that evaluates it.

## Findings

The fault runs compared 39 million required lines with answers, and found none lost, repeated, out of timestamp order or
in another tenant. The last four runs came after the fixes below. The race detector reported nothing.

**A replan could omit acknowledged lines with status 200.** Found by reading; no fault run hit it. A replan kept only
records that the previous listing had, so that a slow query does not chase new data. But for a moment only the flusher
knows of a flush. A first quorum with that replica lists the object, and a second without it lists the records, which
were then dropped as new. The same held for a publication. A test with such listings returned 200 of 300 lines. Now
every record is kept if any object of the previous listing is gone (`TestReplanListsRecordsThatWereListedAsObject`).
The simulation could not find this: it does not run the querier's replanning.

**`limit=50000` was refused for ordinary lines.** A result could take 19 MiB on a node of 256 MiB and 77 MiB on one of
1 GiB, too little for lines of 365 bytes and 1.5 KB. The share is now twice that. With 50,000 lines of 365 bytes the peak
RSS was 196 of 256 MiB, and with lines of 2.5 KB it was 652 of 1,024 MiB. Writing large results to disk would remove the
limit, but was not built.

**A small `--disk-limit` refused pushes although the bucket was up.** With 1 MiB, about half of the attempts that reached
a node got 503, because a flush waited for its age or for a size that the disk could not reach. The flush size is now at
most a quarter of the limit (`TestFlushStartsBeforeASmallDiskLimitIsReached`).

**The ledger cache was updated by a read and a write.** Two replans could replace a newer ledger with an older one, and
report a published object as missing. Found by reading and never observed; the update is now atomic.

**Partly fixed: memory on extreme data** (see [memory on extreme data](../decisions/extreme-data-memory.md)). The answers were right, but a node of 256 MiB peaked at 357 MiB with 120 lines of
1 MB that share a stream and a timestamp, and at 379 MiB with 240 streams of 240 KB of labels each. With both and more
at once it was 424 MiB. On the first data, a backward query with a limit of 3 got 400 for the size of its result. 400,000
identical entries, 300,000 streams and a push of 37 MB each stayed under 210 MiB.

**Not fixed: the order of ties after an attempt with an unknown outcome.** In two runs, two pushes with one timestamp
swapped positions between answers, and one of them had needed a retry. The likely cause is that its first attempt, which has
the earlier arrival time, became visible after the retry. `docs/guarantees.md` states this limit.

**Not explained: two queries got 503 after 40 replans**, in a run with two processes under one node ID. The likely cause
is that the older process takes itself for the holder of records that the newer one listed.

The differential test found no difference in 550 seeds of 120 queries.

## Wrong guesses

- Two runs never recovered after their network faults, which looked like a reconnection livelock. The cause was the
  fault proxy: it read `/proc/net/tcp` for each connection, at 0.6 s a read, so handshakes timed out faster than it
  served them. With a direct lookup the same schedules recovered.
- The checker first reported tails that sent entries older than `start`. That parameter bounds only the history, so it
  now requires those entries.
- Over half of the first differential queries had an empty result. The generator now prefers pipelines that keep an entry.

## Not covered

Clock skew, loss of unsynced writes (the simulation and the WAL's tests cover it), protobuf and OTLP pushes, token
authentication, more than 9 nodes, and every latency target, P5 included.

## Second check: format 2, rounds and summaries

**Method.** A new recorder, again with no code from this repository, ran 6 to 9 nodes in 3 zones at about 10,000 lines/s.
Three of its ten tenants are published in rounds: one with 5 hot streams, one with 3,000 streams, and one with a retention
of 130 s. Pushes are protobuf, JSON and OTLP, with irregular, binary and long lines. 8% are late or early, and about 10% are
resent. The two bounds above apply to log queries, to counts, bytes and unwrapped sums at unaligned steps, and to series
and tails. Recording 1 push in 200 as acknowledged without sending it gave hundreds of violations within a minute.

The faults were SIGKILL of one, two or all nodes, SIGSTOP, SIGTERM, empty disks, scaling to zero, ring changes, stalled
inbound RPC, and a paused or killed object store. Runs used default or short maintenance timers. Some used one core and
256 MiB, the race detector, or data written by the first release.

| Finding | Result |
| --- | --- |
| A forced compaction did not end in 150 s, in every run that reached it. One node rewrote 11.6M entries of a cluster with 2.6M. Earlier copies kept selecting finished runs that one merge could not take. | Fixed in 780d1b9 |
| After a stop of all nodes, the loss of their disks and of the level-0 objects gave 200 with 40 of 160 lines, and a clean `verify`. | Fixed in 514aa5a: 503 until the objects are restored or abandoned |
| A push with an `Idempotency-Key` is stored twice if it is resent across the upgrade. Other resends count once. | Not fixed. The changelog says to let agents finish first |
| With short timers, `verify` once showed 1.001 copies for each entry after a forced compaction. Answers were exact. | Not fixed |
| At 256 MiB, some of many concurrent queries with `limit=50000` get 503 for lack of memory. | Not fixed |

No other line was lost, repeated, altered or misordered, no count left its bounds, and no node panicked. After the fixes,
9ae7608 had no violation in 20,252 answers over 6.58 million lines, and dc8524c none over 6.67 million.

**Changed tests.** No process-level fault test has a weaker limit, and `scripts/check-mutations` detects every mutation.
One package test is looser, because of a new rule. The test of concurrent publishers collects garbage first, since a failed commit may no longer delete its uploads.

**Not covered:** wrong clocks, power loss, token authentication, more than 10 nodes, and latency, including P5 and I9.

## A recorded run against every promise

An independent tester (a model) recorded five nodes in token mode under kills, pauses, network cuts, power losses, disk faults, wrong clocks
and bucket faults, with resends, pushes of 30 MB, resumed tails, and changing tokens and retentions. Separate scenarios covered isolation
and the operator's tools. At `b5b0a2e`, 299 faults lost no line, and showed three bugs: an [outdated retention](../bugs/storage/outdated-retention-hid-lines.md),
[batched bursts](../bugs/ingestion/batched-bursts-counted-as-baseline.md) and [a panic](../bugs/queries/second-scan-of-a-missing-record-panicked.md). At `823e49e`, one run passed
all 31,619 checks, of 122 promises. Those of the API and the command line are mostly spot checks without faults. Eleven promises were not
checked, among them those on scale, deployment and the browser.
