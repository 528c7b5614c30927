# What the correctness fixes cost

`7bdbd10` against `c8d1501`, alternately on an idle virtual machine with 32 AMD EPYC cores, three runs each. Figures are medians, with
ranges. The fixes after `c8d1501` were not measured. Each fix's own file has its cost in availability and in requests to the bucket.

```sh
ringlog-bench --workload varied-mixed --lines 2000000 --suite
ringlog-bench --workload test-scale --rate 20000 --nodes 12 --objstore-latency 20ms --burst 10 --noise-start 10s --duration 70s \
  --fault kill:3@30s+20s --exclude-nodes 3 --skip-compaction
```

| Run | Figure | `7bdbd10` | `c8d1501` |
| --- | --- | --- | --- |
| First | Lines per CPU-second | 38,344 (33,813–39,117) | 37,772 (37,602–38,656) |
| | Push p99 | 13.2 ms | 12.7 ms |
| | Stored bytes per line | 74.8 | 74.8 |
| | CPU ms of warm searches on compacted data: substring, regex, newest, JSON, count, rare | 31, 103, 93, 230, 8, 18 | 32, 101, 93, 208, 8, 16 |
| Burst | Lines per CPU-second | 10,862 (9,497–10,891) | 10,285 (10,182–10,456) |
| | Push p99 in the burst | 11.7 ms (11.7–14.0) | 12.2 ms (11.7–12.2) |
| | p99 of the slowest incident search | 172 ms (154–251) | 215 ms (215–237) |
| | Refused pushes; wrong answers | 0; 0 | 0; 0 |

The medians of ingestion are 1.5% and 5% lower, and that of the slowest search is 25% higher. Each lies within the range of `7bdbd10`, so
three runs do not show a difference.
