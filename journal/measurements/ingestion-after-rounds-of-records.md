# Ingestion after rounds of records and batching

`0d9a875` and `3e1251d` ran alternately, three times each, on an otherwise idle machine with 32 cores and the new seed 90417. The `varied` workloads
ran side by side on 10 cores each. The checker found no violation. The host took CPU time from the first run of `0d9a875`.

| Lines per CPU-second | `0d9a875` | `3e1251d` | VictoriaLogs, beside `3e1251d` |
| --- | --- | --- | --- |
| `varied-mixed` | 22,249, 30,906, 30,193 | 32,920, 26,923, 28,588 | 14,486, 14,257, 14,384 |
| `varied-long` | 8,315, 10,658, 10,898 | 12,283, 10,978, 11,798 | 5,934, 5,914, 6,110 |
| `varied-bulk` | 41,265, 63,171, 64,034 | 102,494, 92,308, 94,044 | 34,998, 33,557, 32,996 |
| `small` | 9,511, 9,621, 9,140 | 18,270, 23,030, 19,447 | |

Stored bytes are 1.02, 1.03 and 0.99 times those of `0d9a875`. On `small`, push p99 rose from 7 to 74 ms, and the median from 3 to 41 ms.

```sh
ringlog-bench --workload small --tenants 1000 --nodes 6 --rate 30000 --duration 30s --seed 90417 --skip-compaction \
  --incident-rate 0 --other-rate 0 --read-rate 0 --probe-rate 0 --verify-each-stage=false
```

Only `bulk` takes the path without level 0. `mixed` gains nothing although its decoder and codec are faster, so something else has become dearer.
That was not profiled. Bucket requests for each small tenant are the first suspect.

## A regression of `varied-bulk`

Commit adb0bd37 has 84,400 lines per CPU-second, against 94,000 above. Three later pairs of 935cc03 and a newer commit, run side by side, gave 111,049 and 101,989,
112,423 and 103,573, and on an overloaded machine 82,816 and 84,317. The cause is unknown.
