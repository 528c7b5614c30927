# Incident searches by commit

## Twelve nodes on one machine

The command is that of [Performance](../../docs/performance.md#incident-searches). Each pair ran alternately, three times. Cells are the range of the p99, in milliseconds.

| | 0d9a875 | 935cc03 | 0d9a875, seed 311 | 5630fe68, seed 311 |
| --- | --- | --- | --- | --- |
| Histogram | 178–281 | 478–598 | 265, 746, 11,260 | 57–128 |
| Common text | 153–277 | 160–368 | 134, 789, 6,559 | 62–181 |
| Push | 22–35 | 37–49 | 21, 327, 915 | 19–36 |
| CPU seconds | 715–781 | 713–788 | 723, 934, 884 | 471–504 |

In the third column, the host withheld 1, 304 and 609 s of CPU time, so only its first run is comparable. In the fourth it withheld 1 to 38 s.

## Thirty machines

Thirty nodes took a tenfold burst at 1/100 of the production load: 97,000 lines/s of 1.5 KB, and each of six kinds of search once a
second. [Scaling](../../docs/scaling.md#method) describes the machines, whose network uses a large part of one core. Each column is one run.
Latencies are the p99 of the worst 5 minutes, through healthy nodes, and bold ones miss their target.

```sh
ringlog-bench --workload test-scale --burst 10 --noise-start 0s --duration 20m --skip-compaction --read-rate 0.5 --probe-rate 2.5
```

| | Target | Two cores, `dc8524c`, 20 minutes | One core, `14e2462`, first 5 minutes | The next 6 minutes |
| --- | --- | --- | --- | --- |
| Common text; histogram | 300 ms | **558 ms; 458 ms** | **1.3 s; 1.5 s** | **Timeouts** |
| Rare text, absent text, trace ID, filtered count | 1 s | 680 to 897 ms | **1.2 to 1.6 s** | **Timeouts** |
| Failed incident searches | 0 | 0 | 0 | **31%** |
| Searches of other tenants | 500 ms | **736 ms** | **680 ms** | **2.1 s** |
| Push | 250 ms | 53 ms | 199 ms | **347 ms** |
| Refused pushes | 0 | 0 | 0 | **8** |

The run on two cores includes the power loss of one node. No answer was wrong in either.
