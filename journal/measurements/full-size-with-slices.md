# The production load with early refusals, the query gate and slices

**Question.** At [a quarter of the size](overload-at-a-quarter-size.md), the burst holds with slices. The largest tenant's owner and its table nodes do work that grows with
the tenant, at one place, so no smaller cluster shows their limit. What breaks first at 3,700,000 lines/s of one tenant?

**Answer: the run failed.** The baseline was accepted, but missed the latency targets. In the burst, slices were committed at 3.2M of 5.8M lines/s, the backlog grew to 647 GB, and
the largest tenant's searches failed. The tenant got 9.3 times its baseline at first, 5.9 on average until the kill, and 2.3 after it. No checked answer was wrong (51,733), but
**the 2.34 billion lines were not counted**: a count of the largest tenant timed out, and that ended the verification on every generator.

One run of 94c957e7, on 126 nodes of 8 cores with `--memory-limit 16GiB --deletion-delay 60s --experimental-slices --experimental-partition-tasks 8`, 88 stores of 2 cores with 20 ms of
latency, and 37 generators of 8 cores: `--scenario production --seed 70112`. The burst lasted from second 120 to 420, and node 7 was killed from 270 to 330. The machines are virtual AMD EPYCs with
tunneled traffic and 24 GB of free disk. **Hosts withheld 31 to 62% of the time of eight nodes** throughout. The default configuration, with rounds, was not run at this size.

| Phase | Half, 90%, last | Limit | Why the last tenth was last |
| --- | --- | --- | --- |
| Start, until ready | 7.1, 7.7, 9.1 s | 0.1 s: 5 bucket round trips | Waiting for others |
| Load | 540, 548, 550 s | 480 s: the schedule | Retries of the burst, until their deadline; two slower generators |
| Flush, from second 614 | All within 74 s; the nodes' records end earlier | 12.5 s: its bytes at the highest rate of writes | Not measured |
| Restart | 24.1 s | 0.1 s | |
| Count of 30,000 tenants | **Failed after 60 s** | | The largest tenant's unchecked objects |

| | Baseline, 60 to 120 | Burst, 120 to 270 | From the kill, 270 to 420 | After the burst, 450 to 480 |
| --- | --- | --- | --- | --- |
| Acknowledged lines/s; multiple that the burst got | 4.00M; 1.0 | **5.79M; 5.9** | **4.37M; 2.3** | 5.15M; 4.3, with retries |
| Published lines/s | 3.39M | **3.24M** | **3.06M** | 2.39M |
| Cores of the nodes; µs a line | 259; **65** | 553; 96 | 564; 129 | 476; 93 |
| Other tenants' push, p50; p99 | 24 ms; **1.8 s** | 157 ms; see below | 263 ms; see below | 151 ms; see below |
| Their freshness, p50; p99 | 0.14; 5.0 s | 0.6; **13 s** | 0.9; **38 s** | 0.7; **15 s** |
| Their searches, p50; p99 | 0.07; **2.1 s** | 0.4; **9.5 s** | 1.0; **19 s** | 1.4; **19 s** |
| Incident text searches, p50; failed | **4 to 10 s; 20 to 32%** | **77 to 90% failed** | **96 to 100%** | **93 to 100%** |
| Incident counts, p50; failed | 1.3 to 1.4 s; none | **99% failed** | **100%** | **100%** |
| The largest tenant's freshness probes that failed | 1.4% | **63%** | **89%** | **78%** |
| Records on all replicas at the end | 38 GB | **647 GB** | 375 GB | 269 GB |
| Slices a second: committed; rejected; encoded again | 131; 34; 6 | 131; **149; 62** | 121; 133; 66 | 102; 65; 29 |
| Mean time until a slice's commit | 1.1 s | 5.2 s | 6.4 s | 5.7 s |
| CPU slots of searches; of slices; of pushes | 14; 72; 44 | **276**; 165; 74 | **324**; 147; 60 | 218; 91; 66 |
| Search tasks that wait for a slot | 7 | **12,498** | 11,389 | 983 |
| Bucket bytes a line, written; read | 537; 325 | 486; 377 | 1,011; 814 | 749; 722 |
| A node computes; is in the kernel; is withheld; is idle | 20; 20; 11; 48% | 44; 27; 10; 18% | 48; 24; 11; 17% | 39; 24; 12; 23% |
| Its link, each way | 105 MB/s | 155 MB/s | 156 MB/s | 161 MB/s |
| Bytes/s that the generators sent | 3.8 GB | 5.7 GB | 4.7 GB | 4.9 GB |
| Mean push of a node: half, 90%, slowest | 28 ms, 50 ms, **2.1 s** | 292 ms, 526 ms, 2.9 s | 481 ms, 1.1 s, 3.5 s | 422 ms, 1.8 s, 7.4 s |
| Pushes that wait for a forward; the window; their body; two replicas | 47; 20; 11; 19% | 34; 33; 19; 13% | 33; 20; 35; 11% | 22; 15; 46; 15% |

Of 14.5 million pushes of other tenants, 7 got 429 and 239,294 failed. Two generators that lost 60% of their CPU time dropped 238,628 of those unsent, so **the p99 of pushes is spoiled
in every column**; the medians and the nodes' own means are not. But 288,000 attempts got 503, and 103,000 no answer. In each phase, 10 to 12 of the 13 slowest nodes were slower machines.

## What changed since 7bdf6f3e, on a third more cores

Refused pushes no longer fill the links: the generators sent 5.7 GB/s instead of 14. Pushes that wait for the settings fell from 31 to 44% to at most 2%. Other tenants' median push in the burst is 0.16
to 0.26 s instead of 1.4 to 1.9 s. The cost of a line at the baseline hardly moved: 65 µs instead of 69, and 48 at a quarter of the size.

## What stands in the way

These follow from the metrics, the logs and 20 s profiles of 113 nodes at second 200. None was confirmed by a second run.

1. **One slow table node delays every slice.** A claim needs all table nodes. At least 7,300 claims timed out, and 3,527 of the errors name node 84, which lost 61% of its time and still answered. There
   was one rejection for four commits already at the baseline, and in the burst nearly half as many were encoded again as were committed. So the work grows with the delay, which slices were to prevent.
   Slow nodes must lose their tables, and a rejection must not repeat an encoding.
2. **Searches of records grow with the backlog, and take half of the slots despite their weight.** Scans of records were 14% of the CPU time and listings 9%. The generators' 36 freshness probes a second, and their
   retries, list all 126 partitions; the gate refused 390 to 600 queries a second. Partition tasks failed from the start of the burst, and their fallback is the listing. Each search also waits for the slowest of 126 nodes,
   which is the likely reason why text searches took seconds at the baseline, while nodes were half idle.
3. **A replica walks its whole backlog for each message** (`selectFlushBatch`, under the partition's lock): 8% of the CPU time, and rising with the backlog.
4. **Backpressure began late.** The backlog reached 5 GB a node. From second 297, full disks sent the tenant to level 0, whose rounds leave unchecked objects, and counts of those do not finish.
5. **The ring changed 37 times, from second 211 on,** a minute before the kill. From second 219, its changes also sent stalled slices to level 0.
6. **Slow machines still take pushes and records.** They were unready 314 times, and ready again 309 times. The slowest node's mean push took 2 s at the baseline.
7. **Bucket pacing was on**, and 39 to 53 nodes judged their links congested in the burst. That delays uploads, and makes the burst yield. Its part in the backlog was not measured.

A verification now continues after a failed count. For the next run, `report` can be given only the generators without lag.
