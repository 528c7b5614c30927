# What the correctness fixes cost

`7bdbd10` against `c8d1501`, alternately on an idle virtual machine with 32 AMD EPYC cores, three runs each. Figures are medians, with
ranges. Each fix's own file has its cost in availability and in requests to the bucket.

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

## After the later fixes

The same commands and method. The first run is of `d3a82a8`, and the burst of `823e49e`.

| Run | Figure | `7bdbd10` | With the fixes |
| --- | --- | --- | --- |
| First | Lines per CPU-second | 39,301 (39,155–40,968) | 39,040 (38,060–39,833) |
| | Push p99 | 12.2 ms (11.7–13.0) | 13.2 ms (12.7–14.9) |
| | Stored bytes per line | 74.7 | 74.8 |
| | CPU ms of warm searches on compacted data, as above | 32, 112, 109, 246, 10, 19 | 34, 109, 110, 233, 10, 20 |
| Burst | Lines per CPU-second | 9,195 (8,506–11,071) | 9,716 (8,363–9,811) |
| | Push p99 in the burst | 15.2 ms (12.0–15.8) | 13.0 ms (12.0–15.5) |
| | p99 of the slowest incident search | 143 ms (107–211) | 208 ms (179–275) |
| | Refused pushes; wrong answers | 0; 0 | 0; 0 |
| | Duration of the whole run, with its verification | 107 s (103–113) | 120 s (111–123) |

The ranges overlap, but the slowest search, which is the maximum of about 390, has had the higher median in both comparisons. The cause of
the longer run was not examined. Neither benchmark isolates `/index/stats` or `/index/volume`, which are much slower on data that is not compacted.

## After the fixes of ties, moves and ID sets

The same commands and method. The first run is of `8f6d5a8`, and the burst of `a042391`.

| Run | Figure | `7bdbd10` | With the fixes |
| --- | --- | --- | --- |
| First | Lines per CPU-second | 41,912 (39,929–43,631) | 41,018 (40,693–41,426) |
| | Stored bytes per line | 74.6 | 74.7 |
| | CPU ms of warm searches on compacted data, as above | 31, 104, 88, 211, 9, 17 | 29, 101, 100, 227, 9, 17 |
| Burst | Lines per CPU-second | 10,523 (9,470–11,100) | 10,484 (10,445–10,920) |
| | Push p99 in the burst | 12.7 ms (12.4–14.6) | 11.7 ms (11.5–13.2) |
| | p99 of the slowest incident search | 187 ms (149–246) | 168 ms (153–200) |
| | Refused pushes; wrong answers | 0; 0 | 0; 0 |
| | Duration of the whole run, with its verification | 106 s (104–108) | 113 s (110–120) |

The ranges overlap, except that the whole burst run again takes longer, by 7%, for a cause that was not examined. The JSON search has a median above the range of `7bdbd10` (201–213 ms).

## After the fixes of publication and recovery

The first command alone, on `ec07d3f`: 38,611 lines per CPU-second (37,328–38,700) against 38,045 (37,412–40,170), and 74.8 stored bytes
per line for both. The whole run took 46.5 s (45.0–47.9) against 44.0 s (43.8–44.3), with equal CPU time.
