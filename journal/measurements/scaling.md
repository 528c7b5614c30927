# Scaling runs

`docs/scaling.md` has the figures. This is the order of the runs, and what each one changed.

| Step | Finding | Change |
| --- | --- | --- |
| 1,000 ring services in one process | Clean. It covers the ring only. | |
| 200 processes, 30,000 tenants | No violation; push p99 21 ms. | |
| 100 one-core machines | Push p99 653 ms. A push was divided among every partition of a wide shard, in records of a few lines. | A push is divided into parts of at least 256 KiB (`minRecordBytes`). p99 fell to 110 ms. |
| The same | A large scan did not get faster with more workers: the coordinator's merge waited for a CPU slot behind scans. | The merge no longer waits (d5fe01c). Later, [work stealing](scan-scaling.md). |
| The same | A forced compaction of the largest tenant took 5.5 minutes, on one node. | [Divided compaction](../decisions/divided-compaction.md). |
| Production load, first attempt | 3.1M lines/s. A node ran one flush at a time, choosing records cost time in proportion to the backlog, and records were 7 KB. | Concurrent flushes, and selection that does not scan the backlog. |
| Production load on 32 nodes of 8 cores (7f0b1cf) | The full rate for 5 minutes on 110 cores, with push p50 1.0 s and p99 9.8 s. Publishing fell behind. Verification opened 5,800 connections to one store, which stopped answering. | Larger batches when behind (d50a267); bounded connections and a read window (90ba26d). |
| 1,000 machines, first attempt | The one-core generators saturated while each connected to 981 nodes. | Each generator uses an eighth of the nodes. |
| 1,000 machines, 300 tenants (b7e4271) | 68% of forwarded pushes were hedged, because a new connection took longer than the hedge delay. `/admin/ring` timed out for every node. | A forward that needs a connection gets more time (81d2903); at most 96 polls at once (9b9369b). |
| 1,000 machines, 30,000 tenants (9b9369b) | Counts of all tenants were exact before and after the flush. The planned faults were not injected in this run. | |
| 150 processes, few pushes for each | The busiest node of a bursting shard used 4.7 times the mean CPU. | See "A burst among many nodes". |
| A quarter of the production load (6915d87, then 22c63cf) | Publishing did 70% of the rate. | See "The production load". |
| 120 nodes on 12 machines, a zone cut (fd3eebf, then 19b37f8) | After the heal, no push of the bursting tenant succeeded until the load ended. | See "The collapse after a heal". |
| Production load on 64 nodes of 4 cores (fa3e050) | Saturated. Searches failed after 40 replans. | Only replans that find nothing moved are limited (57979ed). Not repeated. |
| 100 machines: cost, scan, and burst with faults (57979ed) | The latency targets hold. | |
| 500 nodes on those machines, 30,000 tenants (57979ed) | No ring after 48 s, so the run was given up. The YAML decoder compares every pair of keys: 2.4 s for each process on a fast core. | Sections are decoded in chunks: 0.28 s (medians of three alternating runs). |
| 300 nodes on 60 machines, 30,000 tenants (16ea212) | Ready in 10 s. The heal overloads the shard for 20 s. | None. |
| An idle node with 30,000 tenants | 3.6% of a core and 162 MB, from polling the file and from listing all baselines in each round of the controller. | A reused buffer and a cached list: 1.0% and 95 MB. |

The ring change was timed by polling `ringlog_ring_version` on 20 nodes after `remove-node`. Versions 2 to 5 reached all
of them after 5.3, 8.2, 12.5 and 20.5 s. By the order of a placement's steps these are: leaving, added, writable, fenced.

## A burst among many nodes

On 1,000 machines the shard's nodes saturated, although the same shard took the same burst on 30. I first blamed
`--partition-rate` and the tunnel. Reading the routing gave a better cause. A node forwards to the tenant's first
distributor unless it knows that one to be busy, and a load report lasts 3 s. Among 1,000 nodes, each sees a push of the
burst every 2 or 3 s, so a large part of the burst went to one node.

Two changes were measured together, on 150 processes with pushes of 600 lines, one run each: the busiest node of the shard
went from 4.69 to 1.92 times the mean. That it was the whole cause on 1,000 machines is not shown.

- A node without a report picks a distributor by its own ID.
- An idle node processes a large burst itself. The shard then receives three records instead of a body and two records,
  and decodes nothing. The lease of [admission](../decisions/admission.md) works from any node; the risk is that 1,000 nodes each admit
  a push before they hear of the others, so a node does this only while the tokens cover that.

Never forwarding at all was tried on 50 processes: 18,695 against 19,584 lines per CPU-second, single runs. So forwarding
stays for ordinary traffic. Moving records off a busy partition (`divert.go`) is there because hashing gives some of 64
partitions about 45% more than the mean, by calculation. Its gain was not measured by itself.

## The collapse after a heal

Ten nodes shared each core. When the zone returned, thousands of connections were opened at once, and replies took over
5 s. From then on the state held itself: clients retried each push up to 11 times, a node without replies forgot the burst
after 3 s and passed every retry on, and each record was sent again after 200, 400 and 800 ms. Level 0 got 2.0 copies of
each entry, and searches failed or took about a minute for 100 s.

Now a report of a burst delays pushes for a minute, a push that the client abandons counts as congestion, a timeout
lengthens the next ones, and reconnections have jitter. With these four together, the same run recovered in 20 to 30 s,
with 96 refusals and 1.25 copies.

That run also showed pushes of 4 s through two restarted nodes, which fits a latency estimate that a stall had raised and
few samples had not lowered. Decaying the estimate toward zero was wrong, as review showed by calculation: with sparse
samples, the timeout stays below the true latency. A sample's weight now grows with the age of the previous one.

Not solved: a paused node processes every push that its clients gave up on. With a whole zone of 40 processes paused for
35 s, that gave 1.4 copies and 241 refusals of a tenant at exactly its limit.

## The production load

One machine's tunnel carries 370 to 470 MB/s each way with 8 cores and 210 to 370 with 4, and its data disk takes 80 to
230 MB/s of synced writes. I estimated that each of 32 nodes needed 390 and 165, and so moved to 64 nodes and a faster
file system. Each of those received 94 MB/s and wrote 47, so both estimates were twice too high, and the cause of the
slow pushes on 32 nodes is not established.

At a quarter of the load, a node that is always over 60% busy paced every publication for 4 minutes, and published 70% of
what it flushed. Pacing now lasts no longer than the pause before the publication, and publishing reached 109%. Touching
the machines' memory before the load removed most of a storm of resent records in the first 10 s.

The quarter run did not predict the full one. Among 64 nodes, 51% of the pushes are forwarded instead of 29%, the
hypervisor took three times as much, and an incident search covered far more lines, so that about 16 ran at once. The
full run should have been made without them. One generator was too slow, and the load was restarted without it after a minute.

Every generator used to count every tenant, which grows with the square of the load; `--verify-totals` divides that.
It still could not finish, with 150 unpublished objects in each partition and a bucket that served 14,000 reads a second.
A separate script then found 782 tenants exact in 14 s, and would have needed about 7 more minutes.

## To do next

1. Repeat both runs on 1,000 machines, with faults.
2. Repeat the production load without incident searches, with twice the stores, and for long enough to include compaction.
3. Read a small section of a level-0 object with one request, and try larger flushes on large nodes.
4. Spread the reconnections after a heal, and drop a push whose client has closed its connection.
