# An overload at a quarter of the production size

**Question.** The collapse of [7bdf6f3e](full-size-7bdf6f3e.md) needed links that clients, replicas and the bucket share, most pushes forwarded, and
hosts that withhold CPU time. One machine has none of these. Do the early refusals, the settings lease and the query gate keep the goodput there,
and what is the next bottleneck with rounds and with slices?

33 nodes of 6 cores with `--memory-limit 12GiB --deletion-delay 60s`, 20 stores of 2 cores with 20 ms of latency, and 11 generators of 8 cores: virtual AMD EPYC
machines, whose traffic is tunneled. `--scenario production-overload --seed 70111` sends 1,000,000 lines/s, and 1,826,000 from second 120 to 300. Node 7 was killed from
second 210 to 270. One run of each commit.

**The premise failed: the burst fit.** 126 such nodes had peaked below 6M lines/s, but these 33 took 1.83M with a quarter to a third of their time idle. The runs therefore show a
cluster near its capacity, and not the overload targets. Those need about 20 nodes.

## With rounds (a495d3b6), pushes hold and the burst's searches never recover

| | Baseline, 60 to 120 | Burst, 120 to 210 | From the kill, 210 to 300 | After the burst, 330 to 420 |
| --- | --- | --- | --- | --- |
| Accepted lines/s, with resends, by the nodes' metrics | 1.03M | 1.84M | 1.85M | 1.02M |
| Cores of the nodes | 53 | 96 | 100 | **93** |
| Lines/s through level 0 | 0.53M | **0.98M** | **1.29M** | 0.60M |
| Searches in a CPU slot; waiting for one | 1.4; 0.2 | 26; 189 | 38; 379 | **58; 258** |
| Incident searches by kind, p50 | 88 to 199 ms | 3.2 to 6.9 s, and half get 429 | 78 to 92% get 429 | 40 to 70% fail after retries |

Rounds lagged, so the tenant went to level 0, and 257 rounds left entries unchecked. Each count then compared copies for over the timeout of 60 s (`ProbeRouter.SelectEntries`),
and 16 counts held all permits of their class. That state lasted three minutes after all load had ended, when the run was stopped. Its final count was not made.

Two faults of the benchmark showed. Searches were retried for as long as pushes, ten minutes, which helped to sustain the state. And ten generators got SIGTERM twice and wrote no
report, so the latencies of the pushes are lost. Both are fixed.

## With slices (1f95f5f1 and `--experimental-slices`), the burst holds, and a ring change stalls publishing

| Phase | Half, 90%, last | Limit | Why the last tenth was last |
| --- | --- | --- | --- |
| Start, until ready | 11.2, 12.1, 12.7 s | 0.1 s: 5 bucket round trips | Waiting for others |
| Load | 421.2, 421.2, 421.3 s | 420 s: the schedule | |
| Flush of all records | 7.4, 8.2, 9.5 s | 3.0 s: its bytes at the highest rate of writes | Waiting for others; one slower machine |
| Restart | 6.7 s | 0.1 s | |
| Count of 30,000 tenants | 7.6, 7.8, 12.2 s | 3.5 s: its CPU time on all cores | Waiting for others |

| | Baseline, 60 to 120 | Burst, 120 to 210 | From the kill, 210 to 300 | After the burst, 330 to 420 |
| --- | --- | --- | --- | --- |
| Acknowledged lines/s; multiple that the burst got | 1.00M; 1.0 | 1.83M; 9.8 | 1.83M; 9.8 | 1.00M; 1.0 |
| Cores of the nodes; µs a line | 48; 48 | 75; 41 | 85; 47 | 56; 56 |
| Other tenants' push, p50; p99 | 19; 117 ms | 32; **302 ms** | 37; **449 ms** | 22; 167 ms |
| 429s of the burst, all accepted on a retry | 0 | **1,311** | **2,225** | 0 |
| Incident searches by kind, p50 | 108 to 229 ms | 308 to 495 ms | **1.9 to 2.7 s** | 233 to 308 ms |
| Their p99 | 0.9 to 2.3 s | 1.4 to 3.1 s | **26 to 29 s, and a fifth get 429** | 0.9 to 5.3 s |
| Freshness of the burst, p99 | 0.3 s | 0.9 s | **8.7 s** | 0.3 s |
| Records on all replicas at the end | 7.7 GB | 10.8 GB | **47.8 GB** | 6.9 GB |
| Bucket bytes a line, written; read | 710; 749 | 483; 396 | 477; 466 | 712; 750 |
| A node computes; is in the kernel; is withheld; is idle | 19; 19; 10; 50% | 31; 23; 11; 34% | 34; 26; 9; 30% | 23; 20; 11; 46% |
| Its link, each way | 108 MB/s | 154 MB/s | 162 MB/s | 108 MB/s |
| Pushes that wait for a forward; two replicas; the window | 60; 33; 0% | 36; 46; 11% | 31; 34; 27% | 60; 30; 0% |

All 568,812,480 lines were counted exactly, and 40,932 answers were right. No sampled push waited for the settings.

- The slowest tenth of the nodes were slower machines in most phases: their hosts withheld up to 64% of their time.
- The kill and the return each changed the ring, seven versions in all. Each time, table nodes loaded rows again (2.8M rows/s), and publishing stalled for about 30 s.
- Half of the baseline still passes level 0 and its publication, which are nearly all of the bucket reads.
