# One service over 30 days

**Question.** Does a cold search of one service over 30 days of a tenant with a million streams return its first 1,000
lines within a second, at 50 ms of bucket latency?

**Method.** Three local nodes and `ringlog objstore`. `go run ./experiments/longrange -lines 15000000` pushed 5.5 GB in 40
services, drawn from 1,000,000 streams, to a tenant with a high baseline. After `/admin/flush` and `/admin/compact`, the
bucket had 817 MB in 100 files. All processes were restarted with `--latency 50ms` before each query. Each row is one run,
with a load average near 20 on 32 cores.

| Query, over 30 days unless stated | Time | Range reads | Bytes |
| --- | --- | --- | --- |
| Busiest service, newest 1,000 | 288 ms | 18 | 4.7 MB |
| Median service | 208 ms | 12 | 4.4 MB |
| Smallest service, newest and oldest 1,000 | 201 and 220 ms | 16 and 18 | 4.4 and 4.3 MB |
| Median service, with a substring that 1% of the lines have | 380 ms | 128 | 29 MB |
| All streams, newest 1,000 | 457 ms | 246 | 23 MB |
| All streams, one minute of five days ago | 400 ms | 111 | 46 MB |
| Count of all 15 million lines by service | 620 ms | 420 | 259 MB |

The reads do not include the manifest. Stream keys begin with the service, so the manifest's key bounds select its objects,
and the search stops within the newest day.

**Limit.** This tenant writes 500,000 lines a day. A service's blocks of small streams each span their object's whole
time range, so the bytes of such a search grow with the service's lines in that range. The last three rows show that
cost for all services together. They were measured before log scans began to read heads first.
