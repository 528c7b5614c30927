# The main job with node keys, the settings quorum and block version 3

**Question.** Every request now checks the settings with a peer, all RPC uses TLS, and final blocks have a new codec. Does the main
job still hold?

**Method.** One run of commit 5dccd3b, with 12 nodes as processes on 32 cores:

```sh
ringlog-bench --workload test-scale --nodes 12 --rate 40000 --burst 10 --duration 120s --seed 90917 --fault kill:3@50s+30s \
    --exclude-nodes 3 --objstore-latency 20ms --skip-compaction --verify-each-stage=false --serve-arg=--deletion-delay=20s
```

Meanwhile, OpenTelemetry Collector 0.165.0 followed eight growing Loghub files, and sent them to the node that was killed.

| | Result |
| --- | --- |
| Acknowledged lines, all compared byte for byte | 10,530,120 |
| Checked answers | 5,066, with no violation |
| Loghub lines, through three nodes | 16,000 of 16,000, each once |
| Push p99 through the other nodes | 25 ms, with no refusal |
| Incident search p99, by kind | 121 to 191 ms |
| Longest time until a line was searchable | 126 ms |
| Lines per CPU-second, with searches and without the final compaction | 11,698 |

Two minutes do not fill the 15 minutes that incident searches cover, so these latencies are lower than those of a long burst.
