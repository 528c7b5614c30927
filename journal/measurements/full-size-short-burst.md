# A short production burst after the changes for slow machines

**Question.** [The last production run](full-size-with-slices.md) failed by six causes that need over a hundred machines: slow hosts, table nodes that disagree, and searches that wait
for the slowest of 126 nodes. Each has a fix that ran only on a few nodes. Do the slices of 3,700,000 lines/s now commit in time, and what is the next bottleneck?
The first 150 s of the burst, with a kill, answer that at 60% of the cost of the whole run.

**Answer: the slices commit in time, and the next bottleneck is the largest tenant's query owner.** One run of d6a115ef on 126 nodes of 8 cores, 88 stores and 37 generators:
`--scenario production --seed 70113 --duration 225s --noise-start 60s --noise-duration 150s`, with node 7 killed from second 150 to 190. None of 14,677 checked answers was wrong.
**There was no final count**: two minutes after the load, the search generator was still checking answers. Its checker held the history's lock while it subtracted pushes, so the history lagged, which
lengthened the next subtraction. 55ca8ad0 fixes that, and [the next run](full-size-several-owners.md) finished.

| | Baseline, 30 to 60 | Burst, 60 to 150 | From the kill, 150 to 210 |
| --- | --- | --- | --- |
| Acknowledged; published lines/s | 4.00M; 2.37M, before the first publication | 7.29M; 7.12M | 7.31M; 7.35M |
| Refusals within 10x, all retried | 0 | **69,094** | **85,427** |
| Cores of the nodes; µs a line | 223; **56** | 398; 55 | 390; 53 |
| Other tenants' push, p50; p99 | 36; 199 ms | 68; **1,093 ms** | 60; **2,102 ms** |
| Incident text searches, p50 or failed | 0.27 to 0.41 s | **40 to 51% failed** | **96 to 100%** |
| Incident counts, p50 or failed | 0.27 to 0.30 s | **6.9 to 7.9 s** | **84 to 91% failed** |
| Records on all replicas at the end | 28 GB | 64 GB | 74 GB |
| A node computes; is in the kernel; is withheld; is idle | 18; 18; 11; 52% | 32; 25; 11; 32% | 33; 23; 9; 34% |

Each scatter of a slow query took 0.4 to 1 s, and a different node was last each time. The first guess was the latency tail of ordinary nodes. A trace of one second on the owner showed that it was itself
saturated: coordinating queries took about 4.2 of the 7.6 processor-seconds, and a woken goroutine waited 21 ms for a processor at p90.
