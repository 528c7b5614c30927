# The promises under faults, with slices as the only path of large tenants

**Question.** Can a running cluster lose or repeat an acknowledged line, answer wrongly, or stall, now that rounds are deleted,
the owner assigns the tables, and every log search uses partition tasks?

**Result.** In 23 runs, no acknowledged line was lost or repeated, and no answer was wrong. They had 13.5 million lines,
23,000 resends and 77,000 checked answers, in which 13.6 million lines were compared. Tails delivered 596,000 lines.

## Method

A tester (a model) that wrote none of these changes ran commits from f6c9dfdf to 2bcb620c, as 3 to 9 processes with
`GOMAXPROCS=2` on 14 shared and overloaded CPUs. Its own checker compared each answer with the record of the pushes.

- **Load.** One tenant sent 3.5 to 5 MB/s, above the 3 MiB/s from which it has slices. A small one ran beside it, and in three runs up to 40 more tenants.
  A quarter of the pushes were resent: whole, in part, within another batch, or concurrently, and up to 9 minutes late.
  An eighth had equal timestamps. Others were backdated by up to 3 hours or to midnight, or dated up to 5 minutes ahead.
- **Checks.** An answer needs each line that was acknowledged before its request, once and in order, and no other line than
  those sent (P1 to P3, I1, I13, I14). That covered searches in both directions, 13,000 further pages through random nodes,
  eight kinds of count and histogram, `index/stats`, resumed tails and the usage. In two upgrades, a tenant above its
  limit showed that a 429 stores nothing (P4). Most runs ended with `admin compact`, `admin verify` and a restore.
- **Targets.** In most runs, two fifths of the faults selected the owner, and two fifths a table node, as found in the metrics.
- **Lowered thresholds.** This load never reaches the code that runs at full size. Nine runs therefore had a build with other
  constants: leaves of 8 objects, slices of 4 MiB, a table for 2 partitions, a horizon of 60 s, comparisons of at most 2 objects, subqueries
  from 8,000 entries, and small search phases. From 37132b07 on, it also had several query owners.

| Runs | Faults and operations | Lines | Answers |
| --- | --- | --- | --- |
| 4, upgrade from 7bdf6f3e | Upgrade, rollback, second upgrade and `finalize-upgrade`; in two, random changes of release between faults | 1,642,780 | 11,373 |
| 4, node faults | Kills, pauses of up to 90 s, old and empty disks, cut links, a kill of the successor, a wrong clock, a stalled or faulty bucket, midnight, `--omit-third-copy` | 2,972,180 | 17,992 |
| 3, maintenance under load | Deletions, compaction, flush, backup, resized shards, and `tenant delete` beside a paused node | 1,100,940 | 6,992 |
| 3, resources | 256 MiB of memory; a full disk in a bucket outage of 94 s; 42 tenants with packs and corrupt disk caches | 3,835,640 | 14,735 |
| 6, lowered thresholds | Node faults, scale-in and scale-out, crashes of a zone and of all nodes, a retention of 50 s, joins, deletions | 2,800,980 | 19,887 |
| 3, lowered thresholds and damage | A corrupt manifest or WAL, rebuilds under load, and lost objects whose lines are resent | 1,139,080 | 6,184 |

`ringlog-bench` was the second checker, on 09bb3051 with a burst, a kill and a pause: 0 violations in 3,844 answers, over 887,160 lines.
Its p99 of pushes and of one search missed their limits on those CPUs. A build of 55ca8ad0 with `-race` reported no race in 8 minutes.

## What cost time

| Observation | Evidence |
| --- | --- |
| After `admin rebuild`, counts of a tenant with many resends and replaced objects take 10 to 40 s, or time out. Its other counts then get 429. | 380,000 lines of 2.4 KB, with several counts at once. A run before these changes was as slow. With few replaced objects, a count took 0.07 s, as on 7bdf6f3e. |
| A count waits 5 to 7.5 s for a silent table node, although the standby has loaded. | That is the delay before a node is replaced, and within the 30 s of a failover. Mostly with lowered thresholds, where no count may compare instead. |
| A search of the last minutes gets 503 if the bucket stalls seconds after a restart. | Seen before `finalize-upgrade`. In three stalls of 21 to 37 s under cluster version 3, no such search failed. |
| `admin verify` lists a read that the bucket did not answer among its problems, with that cause. | With half of the replies lost. One run showed a problem whose text the harness had cut off, under the same fault; its four later verifications passed. Without bucket faults, so did 96 beside pushes, deletions and compaction. |
| A tail ends with an error after a bucket outage of about a minute. | Its cursor resumed it without a gap. |

With the disk full, only the large tenant got 503.

## Reports of the checker that were not bugs

- Equal entries without a fine clock were stored again when resent in another batch, as [documented](../../docs/ingestion.md#entry-identity). Later runs resent them unchanged.
- The expected usage lacked 2 bytes for each metadata pair, and in one run the row of the day after midnight. The two rows had the exact sum, and the runs with the corrected formula matched.
- Lines whose object was lost and then resent take the position of the resend among equal timestamps.

Four further runs were discarded for faults of the harness: two on one port, a SIGHUP to the bucket, and resends that correctly got 400 after `tenant delete`.
Two more were stopped for a wrong metric name.

## Not covered

A burst that saturates the CPUs, and with it P5 and I9; stolen CPU time; delayed links; more than 9 nodes; runs over 11 minutes;
Google Cloud Storage and Azure; ingestion rules. The harness is not in the repository.
