# The production load with several query owners

**Question.** [A short burst](full-size-short-burst.md) was accepted whole, but its searches saturated their one owner. With six owners, do the searches of 3,700,000 lines/s finish, does
the burst hold for five minutes, and is every count exact at the end?

**Answer: the burst holds and the counts are exact, but the run misses its latency targets.** The cluster acknowledged 7.3M lines/s for five minutes, through a kill, and published them as fast.
All 2,911,589,520 lines of 30,000 tenants were counted exactly in 19 s, and none of 67,198 checked answers was wrong. Searches of the largest tenant slow down as the burst goes on, and
29 to 43% of its counts failed in the second half.

One run of 4ea045b6 with the default configuration, on 126 nodes of 8 cores with `--memory-limit 16GiB --deletion-delay 60s`, 88 stores with 20 ms of latency, and 38 generators of 8 cores:
`--scenario production --seed 70115`. The burst lasted from second 120 to 420, and node 7 was killed from 270 to 330. The machines are virtual AMD EPYCs with tunneled traffic. Hosts withheld
30 to 56% of the time of nine nodes. Four of 42 generator machines were left out, because their hosts withheld time before the load; nodes were not selected.

| Phase | Half, 90%, last | Limit | Why the last tenth was last |
| --- | --- | --- | --- |
| Start, until ready | 6.6, 7.0, 7.3 s | 0.1 s: 5 bucket round trips | Waiting for others |
| Load | 480.0, 480.1, 480.1 s | 480 s: the schedule | |
| Flush, from the end of the load | 26.4, 26.8, 27.4 s, of which 22 s precede the request | 0.6 s: its bytes at the highest rate of writes | Waiting for others |
| Restart | 8.1 s | 0.1 s | |
| Count of 30,000 tenants | 14.4, 18.3, 19.0 s | 4.0 s: its CPU time on all cores | Waiting for others |

Figures that miss their target are bold.

| | Baseline, 60 to 120 | Burst, 120 to 270 | From the kill, 270 to 420 | After the burst, 450 to 480 |
| --- | --- | --- | --- | --- |
| Acknowledged lines/s; multiple that the burst got | 4.00M; 1.0 | 7.30M; 9.8 | 7.31M; 9.8 | 4.00M; 1.0 |
| Published lines/s | 3.90M | 7.23M | 7.30M | 4.18M |
| Refusals within 10x, all retried | 0 | **2,849** | **1,950** | 0 |
| Cores of the nodes; µs a line | 244; **61** | 380; 52 | 391; 54 | 264; 66 |
| Other tenants' push, p50; p99 | 36; 173 ms | 54; **1,160 ms** | 49; **290 ms** | 34; 117 ms |
| Their freshness, p50; p99 | 0.11; 0.47 s | 0.21; 3.0 s | 0.18; 0.97 s | 0.09; 0.36 s |
| Their searches, p50; p99 | 61; 414 ms | 160; **862 ms** | 148; **592 ms** | 70; 482 ms |
| The largest tenant's freshness, p50; p99 | 0.17; 0.49 s | 0.39; 2.6 s | 0.37; 4.4 s | 0.15; 0.54 s |
| Incident text searches, p50; p99 or failed | 0.25 to 0.39; 0.4 to **1.4 s** | **1.2 to 1.3 s; 1 to 2%** | **2.4 to 4.9 s; 2 to 4%** | 0.4 to 0.6; **2.3 to 3.8 s** |
| Incident counts, p50; p99 or failed | 0.27 to 0.35; 0.8 to **1.3 s** | **3.0 to 3.1 s; 7 to 8%** | **32 to 34 s; 29 to 43%** | **2.5 to 3.1; 5.9 to 6.7 s** |
| Records on all replicas at the end | 28 GB | 53 GB | **67 GB** | 28 GB |
| Slices a second: committed; encoded again | 133; 0 | 284; 0 | 291; 0.2 | 139; 0 |
| CPU slots of searches; of slices; of pushes; of level 0 | 9; 61; 39; 29 | 41; 134; 69; 28 | 56; 131; 67; 26 | 38; 58; 36; 23 |
| Bucket bytes a line, written; read | 591; 84 | 425; 64 | 425; 84 | 611; 121 |
| A node computes; is in the kernel; is withheld; is idle | 19; 20; 11; 49% | 31; 24; 10; 34% | 33; 24; 8; 34% | 22; 19; 8; 51% |
| Its link, each way | 102 MB/s | 155 MB/s | 158 MB/s | 102 MB/s |
| Mean push of a node: half, 90%, slowest | 31, 39, 109 ms | 45, 77, 380 ms | 41, 80, 1,177 ms | 27, 39, 151 ms |
| Pushes that wait for a forward; two replicas; the shared tick | 65; 18; 11% | 38; 38; 13% | 37; 36; 14% | 62; 19; 14% |

A line is stored in 329 bytes before any compaction, which did not run, and sends 1,178 between zones. The slowest nodes were mostly slower machines. One generator lost a third of its time in
the first minute of the burst and dropped 4,114 pushes unsent, which spoils that minute: other tenants' push p99 in the five minutes was 2,666, 467, 290, 391 and 207 ms. The largest tenant's freshness p99 was
8.1 s in the minute after the kill, and at most 3.3 s in the others. The ring changed eight times, all after the killed node had returned.

## What stands in the way

1. **A query's work on its owner grows with the objects of its range.** The phase that fixes the manifest's objects took 0.1 s of a slow text search at the start of the burst and 2.2 s at its end, and 2 to 3.7 s of
   a slow count. The counts' one owner then filled its 8 permits, and retries of 429 make up most of the 32 s. Object deltas and incremental totals are not built.
2. **Every scatter waits for the slowest of 126 nodes.** The partition tasks of slow searches took 0.5 s in the burst, against 0.2 s at the baseline, with a third of the CPU time idle.
3. **The list of slow nodes was at or near its cap of 25** throughout, so a fifth of the machines took little work, and the others were that much busier.
4. **The cost of a line** has [its own table](cost-of-a-line.md). Machines spend as much time in the kernel, largely on the tunnel, as in computing.
