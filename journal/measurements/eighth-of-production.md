# An eighth of the production load

**Question.** At 500,000 lines/s of 1.5 KB, do publishing and searches keep up, also beside a slow and a killed node, and which work takes the CPU time?
One machine cannot answer it: the nodes need about 26 cores, and the generators 15.

**Cluster.** Nine nodes of 8 cores with `--memory-limit 12GiB`, as in the review of 0d9a875; eight stores of 2 cores with 20 ms of latency, for their disks;
four generators of 8 cores. The command was rehearsed on one machine with six nodes and 20,000 lines/s.

```sh
scripts/bench-machine ROLE INDEX ... --fault half-cpu:1@300+300 --fault kill:2@420+180 \
    --serve-arg --memory-limit=12GiB --serve-arg --deletion-delay=60s -- --workload test-scale --seed 302 --tenants 3750 \
    --streams 37500000 --rate 500000 --duration 600s --burst 10 --burst-tenant 10 --noise-start 120s --faulty-nodes 2 \
    --follow-ready --verify-totals --verify-each-stage=false --skip-compaction --verify-lines 20000 --window 60s
```

Tenant 10 has 1% of the traffic. The incident searches are those of the largest tenant, at 57,000 lines/s. The machines are virtual, their traffic is tunneled,
and each has 24 GB of free disk.

## Run 1: the nodes of 935cc03

The host took 20 to 50% of node 2's CPU time, and up to 24% of three other nodes'. 322M lines were acknowledged, and 36,535 answers were right.
**The final counts timed out for three of the four generators**, so only 937 tenants were counted. 99 pushes of the burst were refused.

| Range of the minutes | 1 to 5 | 6 and 7: half a CPU | 8 to 10: also a killed node |
| --- | --- | --- | --- |
| Push p99 of the other tenants | 279 to 1,207 ms | 199 to 216 ms | 279 to 302 ms |
| Common text, p50 | 308 to 414 ms | 243 to 258 ms | 0.3 to 6.8 s |
| Histogram, p50 | 290 to 558 ms | 0.5 to 1.3 s | 1.4 to 8.6 s |
| Histogram, p99 | 0.9 to 2.6 s | 2.2 to 4.6 s | 3.5 to 44 s, with 429s |
| Other tenants' searches, p99 | 1.1 to 1.4 s | 0.8 s | 0.9 to 1.7 s |
| Cores, with the stores | 29 to 32 | 32 to 35 | 35 to 39 |

- **Rounds of records did harm at this scale.** 296M lines still went through level 0. 10,030 rounds failed, most by their timeout, while up to 358 tasks of rounds waited for memory.
  A round took 3 s at first, and 10 to 40 s later.
- The nodes wrote 248 GB to the bucket, and read 356 GB apart from searches.
- **Searches read ever more from the bucket** once the disk caches were full, at 5 GB a node: 8 GB in the first six minutes, and 68 GB in the last four.
  They were charged 2.5 TB of lines.
- A metric query had 39 tasks at first, and 140 in the ninth minute.
- At second 200, the plain encoding of records, level 0 and publications took 24% of the CPU time, searches 11%, and system calls 13%.

## Run 2: 5630fe68

The same command **collapsed**, on other machines. The host took 30 to 48% of the CPU time of two nodes in different zones throughout, and some processors were
older. All nodes were under 36% idle from the first minute. 33,633 answers were right, but every final count timed out. By then the stores' disks were full.

| Range of the minutes | 1 to 5 | 6 to 10: half a CPU, then a killed node |
| --- | --- | --- |
| Push p99 of the other tenants | 5.0 to 8.4 s, with 503s | 7 to 87 s |
| Histogram, p50 | 1.1 to 4.0 s | Nearly all failed |
| Other tenants' searches, p99 | 1.8 to 2.8 s | 5 s to failures |

28,477 pushes of the burst and 535 of other tenants failed after their retries.

- **Rounds of records degrade badly without spare CPU time.** 26,513 offers failed, 500 of them in the first minute, and over 250M of the 322M lines went through level 0.
  An offer that fails after 40 s has probably cost its round's work, and is then flushed too. Its tenant offers again 30 s later.
- Up to 3,970 scan tasks waited for memory. The nodes read 320 GB from the bucket, only 20 GB of it for searches.
- The stores need more than 192 GB for ten minutes of such a run.

## Run 3: a control

**Question.** Did run 2 fail because of its machines or because of rounds of records? Short runs on one set of machines, with and without those rounds, decide.

One run each, in this order, with `--seed 305 --duration 100s --noise-start 50s` and no fault. The host took at most 1% of any node's CPU time, and the nodes were
34 to 49% idle. All 52M lines of each run were counted exactly, and no push was refused.

| | 312560e9 without rounds of records | 312560e9 | 935cc03 |
| --- | --- | --- | --- |
| Push p99, burst and others, ms | 279, 476 | 320, 290 | 268, 302 |
| Common text, p50 and p99 | 114, 435 | 129, 406 | 157, 467 |
| Histogram, p50 and p99 | 87, 592 | 129, 486 | 145, 707 |
| Other tenants' searches, p50 and p99 | 24, 160 | 29, 216 | 145, 1,030 |
| µs a line, nodes only, with searches | 57.3 | 57.4 | 60.6 |
| Bucket bytes a line, written and read | 846, 1,981 | 575, 1,344 | 780, 1,461 |
| Level-0 copies of a line | 1.01 | 0.49 | 0.88 |
| Failed offers | | 11 | 210 |

So the machines explain the first minutes of run 2, and rounds of records stay on: they save a third of the bucket's traffic, but no CPU time.
Whether a cluster without them would have survived run 2 is not known.

## Run 4: a70f1444

**Question.** No run has shown rounds of records for ten minutes on healthy machines. Do they keep up there, through the faults, and where does a push wait
on a node that is a third idle? Execution traces are taken in addition.

There were twelve stores. The machines lacked AVX-512, and the host took up to 33% of single nodes at times. The run **collapsed after the kill**. Only generator 0 wrote a report,
and its final count timed out. Push p99 was 2.2 to 4.8 s in minutes 1 to 7 (1.7 s once for the later burst's tenant). From minute 8, 8,106 of its pushes and nearly all incident searches failed.

- **The links were full**, at 300 to 400 MB/s. To publish 149 MB/s, the nodes read 1,242 MB/s from the bucket and wrote 423. The reads rose when the resends began.
- 15 offers failed each second, and over 80% of the lines went through level 0.
- In the traces, pushes waited up to 3 s for a CPU slot, and writes of the WAL took up to 190 ms.
- `minlz.Encode` took 19.5% of the CPU time, since the faster encoder needs AVX-512. System calls took 12%.

## Run 5: a69511e3 with the changes of 1d39782d and 956cbedd

**Question.** Do the priority of pushes, rounds that keep their work, and one verification for many resends prevent that collapse?

No. These machines had AVX-512, but the host often took 10 to 35% of several nodes. **No report exists**: the machines were released a minute into the final counts,
so no answer of this run is known to be checked. The figures are from the nodes' metrics.

| Seconds | 0 to 300 | 300 to 390: half a CPU | 450 to 570: also a killed node |
| --- | --- | --- | --- |
| Accepted and published lines/s | 538,000; 434,000 | 551,000; 456,000 | 471,000; 262,000 |
| Mean time of an accepted push | 196 ms | 174 ms | 1,400 ms |
| Pushes a second with 429; 503 | 13; 16 | 3; 5 | 3,194; 1,151 |
| Searches a second with 429 | 0 | 0 | 50 |
| Cores; CPU slots of searches | 33; 4.9 | 34; 8.8 | 38; 16.0 |

In seconds 180 to 300, bucket reads were 493 MB/s, and 0.1 offers failed each second. **Searches are the next bottleneck**: they took 46% of the busy slots after the kill,
while publishing fell behind, which makes them dearer still. The production load was not tried, because this step fails.
