# 300 machines

**Question.** With the in-sync set, placement by load and batching, do 282 one-core nodes keep their latency through crashes, a replacement, and a zone's
cut and heal, and how many connections does each hold? On one machine, 300 nodes share 32 cores and one loopback interface, so they can carry no burst.

**Cluster.** 282 nodes in three zones with `--memory-limit 2GiB`, eight one-core stores with 20 ms of latency, and three generators of 4 cores.
The command was rehearsed on one machine with 30 nodes.

```sh
scripts/bench-machine ROLE INDEX ... --fault kill:30@180+9999 --fault kill:61@200+15 --fault kill:92@220+15 \
    --serve-arg --memory-limit=2GiB -- --workload test-scale --seed 304 --tenants 9000 --rate 40000 --duration 450s --burst 10 \
    --noise-start 30s --heavy-queries 2 --faulty-nodes 30,61,$(seq -s, 2 3 281) --follow-ready --verify-totals \
    --verify-each-stage=false --skip-compaction --verify-lines 20000 --window 30s
```

In addition, one node of the burst's shard was paused from second 172 to 192, another was killed at 202, and the third zone was cut off from 347 to 387.
The machines are virtual, and their traffic is tunneled.

## Run 1: 2e460298

All 33,616,320 lines of 9,000 tenants were counted exactly in 39 s, and 28,563 answers were right. No push got 429. Two heavy queries failed after their retries.
The latencies are through the nodes without a fault. A window of 30 s has only about 20 incident searches of each kind, so their maximum is shown.

| Range of the windows | Seconds 30 to 240 | 240 to 330: two nodes replaced | 330 to 450: cut and heal |
| --- | --- | --- | --- |
| Push p99, bursting and quiet tenants | 54 to 112 ms | 67 to 90 ms | 76 to 177 ms; **812 ms** in the last window |
| Common text, p50; maximum | 137 to 211; 658 ms | 145 to 170; 780 ms | 180 to 263 ms; **2.9 s** |
| Histogram, p50; maximum | 157 to 268; 895 ms | 258 to 327 ms; **1.3 s** | 0.6 to 1.5 s; **5.1 s** |
| Quiet tenants' searches, p50 | 52 to 88 ms | **340 to 354 ms** | **375 to 391 ms** |

- **Small tenants' searches became four times slower with the replacements**, as at 0d9a875. My guess was the second placement, because the
  queriers' count of bucket requests stayed flat. That count omits manifests. The first retirement raised every tenant's watermark, and the proof that a tenant
  has no manifest then listed the eight stores one after another.
- The first ring change took 4 s. The second kept two placements for five minutes, probably behind the bursting tenant's rounds of 40 to 100 s.
- A node had 159 RPC connections at second 150, and 282 after the heal.
- The bursting tenant's shard had 26 nodes, whose busiest used 2.4 times their mean CPU time. The whole cluster used 16 to 28 of its 282 cores.
- 99% of the lines went through level 0, and the bucket returned 2.4 times the bytes that were written.

## Run 2: 436a1af6

**Question.** Do relays bound the connections, and do pushes and searches now keep their targets through a zone's cut and heal? The cost of a first packet to an idle peer exists only there.

One node of the burst's shard was paused at second 170, and none was killed on purpose. The cut lasted from second 335 to 375. The lines of all 9,000 tenants were counted exactly,
28,781 answers were right, and no push was refused. A heavy query failed after its retries.

| Through the nodes without a fault | p99 of the run | Worst window |
| --- | --- | --- |
| Push, by group of tenants | 145 to 173 ms | **781 to 933 ms**, in seconds 390 to 420, on only one of the three generators |
| Common text | 781 ms | Maximum **1.6 s** |
| Histogram | **1,010 ms** | Maximum **2.2 s**, at the heal |
| Quiet tenants' searches | 515 ms | p50 67 ms; a replacement no longer changes it |

The run on 1,000 machines was not made, because this step still misses targets.
