# The backlog of an overload drains slowly (open)

**Found by** a developer (a model), in `overload-3x`. It was the cost of [a higher threshold of refusals](backlog-limit-refused-bursts-that-fit.md).

The threshold is now [in seconds of work](../../decisions/refusals-before-the-body.md#the-backlog-in-seconds-of-work). The rest of this entry describes the code before that.

**How it showed.** With a burst of 60 s, the raw backlog on a node reached 2 GiB, 10 of 110 probes of the burst failed, and half of its scans still failed 30 to 40 s after it.

## A reverted fix, 1a03d30c

| Cause | Change |
| --- | --- |
| One size both started the limit and was its target, so the backlog stayed above 1 GiB | The target is what is published in 10 s, and at least 256 MiB for each core |
| That size ignored the speed of the cluster. Any dip of the CPU use raised it to twice the whole backlog | A limit starts above both what was recently published in 30 s, and 2.5 times the explained size. A dip adds only the growth during it |
| Each node decided alone, and some never limited | The nodes share the start of a limit, through the owner of the tenant's query windows. The two new events need cluster version 2 |
| Probes queued behind the tasks of scans | [Finer levels](../queries/burst-hid-its-own-new-lines.md#beside-a-large-backlog) |

The published bytes are estimated from the decreases of the backlog. A limit ends once it refuses for under a third of the time.

**Drafts that failed.**

- A mean rate since the start of the saturation refused the model's burst after a failed node. The highest rate of the last minute remembers the time before the fault.
- A target of 15 s oscillated on the model's slow node, and missed the recovery in 9 of 60 runs.
- Without sharing, one of three real nodes limited a burst of 195 MB/s. The backlog reached 3.8 GiB, and refusals of 110 MB/s went on for 45 s after it.
- A limit that ended only within its target refused 3% of those 110 MB/s from 30 s after the overload.

These are single, shortened runs of that commit on 9 CPUs of a shared machine, with a load average of up to 67. Every answer was right. No push of a tenant within its
baseline was refused, and no probe failed. Each run also had `--verify-lines 2000 --by-window --retry-timeout 10s`, and its data in memory.

| `ringlog-bench --scenario` | Refused pushes; p99 | Slowest probe: burst, others | The burst's incident searches |
| --- | --- | --- | --- |
| `overload-1.5x --scale 0.5 --incident-rate 0.5 --duration 170s --noise-start 10s --noise-duration 120s` | 27,138; 233 ms | **6.4 s**, 1.2 s | 47% got 429; none from 30 s after the burst |
| `overload-3x --rate 36000`, otherwise the same | 43,587; 224 ms | 2.6 s, 1.2 s | 26% got 429; none from 10 s after |
| `long-burst --rate 30000 --incident-rate 2 --duration 170s --noise-duration 130s` | 0 | 0.5 s, 0.4 s | 75 failed with 429 from 120 s; no 429 from 10 s after |
| `slow-cpu --rate 34000 --duration 70s --fault cpu=55%:rank0@20s` | 0 | 0.2 s, 0.3 s | None refused |
| `kill --duration 90s --fault kill:rank0@30s` | 0 | 0.2 s, 0.3 s | None refused |
| `pause --duration 75s --fault pause:rank0@25s+20s` | 0 | 0.1 s; 5.1 s at the start of the pause | None refused |
| `slow-bucket --duration 75s --fault slow:bucket@15s` | 0 | 0.2 s, 0.2 s | None refused |

In both overloads, refusals of pushes began 10 to 20 s into the burst, and ended within 10 s after it. A node stored at most 276 and 372 MiB of records, in samples 5 s apart.
The tester's scripts V1 to V4, and V2 with a stall of 15 s, got no 429 for a push. Neither did V1, V2 and V4 at 80 to 90 MB/s with a draft.

**Why it was reverted.** An independent tester (a model) ran three nodes of one CPU each. If all had half of their CPU time for the first 15 s of a burst of 9 times the baseline, it refused 16 to 19% of the pushes
in three runs, also after the slowdown. The earlier code refused none in two. A new burst has little history of publishing, so the limit began at a small backlog. It also refused about twice as much after
short spikes. Refusing a burst that fits is worse than a slow recovery. An untried lead is to require the excess for 10 s, over complete rounds.

## After the revert

Single runs of 21adf963 with the flags above, on 9 CPUs beside a cluster of 150 nodes. Every answer was right, and no push of another tenant was refused.

| Scenario | Refused pushes; p99 | Probes: burst; slowest of the others | The burst's incident searches |
| --- | --- | --- | --- |
| `overload-3x` | 38,461; 253 ms | **8 of 169 failed**, in its first 30 s; 1.5 s | Most failed, until about 30 s after the burst |
| `overload-1.5x` | 21,855; 320 ms | At most 4.3 s; 1.4 s | Most failed, **also 40 s after the burst** |
| `long-burst` | 0 | 0.2 s; 0.4 s | None refused; a p99 of 3.4 s in the last minute |
| `slow-cpu`, `kill`, `slow-bucket` | 0 | 0.3 s; 0.3 s | None refused |
| `pause` | 0 | 0.1 s; 5.1 s at the start of the pause | None refused |

The tester's slowdown is at the edge of this code too. It refused 3% in one of three runs, and f9c4ff24, whose limit is the same, 2% in one of two.

## Also open

- With 1a03d30c, an overload with 2 s of spare CPU time between rounds was never limited, and reached a backlog of 6.5 GiB. The present code renews its threshold in the same way, but was not run on that case.
- After a spike of 18 s beside another tenant's searches, 11% of a burst that fits were refused, also 72 s later.
- With a dead node, a tenant at 1.6 times its baseline had 24% of its pushes refused, while another was admitted at about 5 times. Each limit depends only on that tenant's backlog.
- A failing publisher lifts a node's limits. Omitting only its partition would make the partition's return look like an overload.
- A large tenant within its baseline can be marked as lagging. A node that receives none of its pushes does not know its rate.
