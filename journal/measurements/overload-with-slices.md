# A quarter of the production load on a cluster that is too small for its burst

**Question.** On 120 cores, the baseline of 1,000,000 lines/s fits, and the burst to 1,830,000 does not. Does goodput stay near its peak, do the other tenants keep their latency, and is all
normal 30 s after the burst? One machine cannot show this, since its links and its kernel are shared by all nodes.

**Answer: pushes no longer collapse, but the run misses its targets.** One run of 502c8e73 on 20 nodes of 6 cores, 16 stores and 10 generators: `--scenario production-overload --seed 70114`. The burst lasted
from second 120 to 300, and node 7 was killed from 210 to 270. The 507,638,880 lines of 30,000 tenants were counted exactly in 23 s, and none of 39,192 checked answers was wrong.

| | Baseline, 60 to 120 | Burst, 120 to 210 | From the kill, 210 to 300 | After the burst, 330 to 420 |
| --- | --- | --- | --- | --- |
| Acknowledged lines/s; multiple that the burst got | 1.00M; 1.0 | 1.44M; 5.7 | 1.28M; 4.0 | 1.13M; **2.3**, with retries |
| µs a line | 51 | 47 | 51 | 57 |
| Incident searches, p50 or failed | 0.15 to 0.40 s | **86 to 91% failed** | **92 to 99%** | **2 to 20% failed** |
| Other tenants' searches, p50; p99 | 64; 862 ms | 167; 3,807 ms | 253; 3,517 ms | 145; 845 ms |
| Records on all replicas at the end | 6.5 GB | 20 GB | 18 GB | 7.0 GB |
| A node computes; is in the kernel; is withheld; is idle | 34; 25; 11; 29% | 46; 31; 11; 12% | 46; 28; 11; 15% | 46; 25; 9; 18% |

- Goodput in each 30 s was 1.56, 1.35, 1.42, 1.29, 1.23 and 1.33M lines/s: **79 to 91%** of the first period, in which the backlog grew. The fourth and fifth lack a node.
- One generator lost 41% of its time, and dropped pushes unsent. Without it, other tenants' push p99 in the three minutes of the burst was 547, 580 and **1,051 ms**, and 175 of their attempts got 503.
- Refusals took **1.2 s** at p99. Agents that had backed off were still retrying two minutes after the burst, and 1,390 of those attempts were refused.
- Searches have the lowest weight by design, so the bursting tenant's own searches mostly got 429 while its nodes were saturated.
