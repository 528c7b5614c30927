# The backlog of an overload drained slowly

**Found by** a developer (a model), in `overload-3x`. It was the cost of [a higher threshold of refusals](backlog-limit-refused-bursts-that-fit.md).

**How it showed.** With a burst of 60 s, the raw backlog on a node reached 2 GiB, 10 of 110 probes of the burst failed, and half of its scans still failed 30 to 40 s after it.

| Cause | Fix |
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

## Measurements

These are single, shortened runs of the final code on 9 CPUs of a shared machine, with a load average of up to 67. Every answer was right. No push of a tenant within its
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

**Tests.** `TestBacklogOfAnOverloadDrainsWithinThirtySeconds` failed before, as did `TestOverloadRefusesOnlyTheExcessAndEndsWithinThirtySeconds` with its new recovery to twice the baseline.
`TestLimitEndsOnceOnlyThePeaksOfRoundsExceedItsTarget` and `TestBacklogThatAppearsAfterAPauseOrAnOutageStartsNoLimit` fail without their rules.
`TestAdoptedLimitRefusesTheExcessOfALargeBacklogAndIsNotPassedOn` and `TestPushLimitIsSharedForItsTenantUntilItExpires` cover the sharing, but not the node's wiring.

Two of the three relaxed assertions are restored: the drained backlog after 30 s, and the largest backlog of 1.2 GiB. The one beside a flood of searches stays at 2.5 GiB, because a
slight overload is limited only from 2 GiB. For the same reason, the expected failure `TestFloodOfSearchesRefusesNoBurstThatFitsAlone` runs for 4 virtual minutes instead of 2.

**Cost.** An overload is refused sooner, and down to about the baseline for 10 to 30 s while its first backlog drains. One node's wrong verdict now applies to the whole shard.

**Open.**

- **An overload with idle intervals is not limited.** Three nodes of a whole core got about 150 MB/s for 60 s and then 110 MB/s, and refused nothing in three runs. The traced one reached
  a backlog of 6.5 GiB, since 2 s of spare CPU time between rounds renew the explained size. Probes took under 2 s. The earlier code renewed its threshold in the same way, but was not run.
  At about 175 MB/s, drafts did limit. `TestOverloadWithIdleIntervalsBetweenRoundsIsLimited` is expected to fail. A rule on the growth of the troughs over a minute was not tried.
- In `overload-1.5x`, 2 of 169 probes of the burst took 5.8 and 6.4 s, just after it. The nodes stayed at 97% of their CPU time until the end of that run.
- Both overloads miss the bench's stricter targets. Their goodput fell to 78% and 63% of its peak, and other tenants' pushes took up to 368 ms at p99, and their searches 1.4 s.
- A failing publisher still lifts a node's limits. Omitting only its partition would make the partition's return look like an overload.
- A large tenant within its baseline can still be marked as lagging. A node that receives none of its pushes does not know its rate.
