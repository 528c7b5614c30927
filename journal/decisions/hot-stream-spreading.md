# Hot-stream spreading and forwarding

A tenant that bursts tenfold on three streams must not overload three ingesters. Decoding and encoding a push cost
more than storing its replicas, so the distributors' work has to spread too.

## Design

- The number of partitions in use follows the tenant's cluster-wide rate, which lease renewals already carry.
- A stream is hot by its share of the tenant's traffic, not by an absolute rate. Each distributor sees a different part
  of the traffic, but the same shares.
- All hot runs of a push go to one partition, so a burst adds no records.
- Loads are sampled with weights, since every distributor would otherwise pick the same least loaded target.
- A distributor keeps its pushes unless it is 25% busier than the tenant's other distributors. Forwarding always would
  cost a copy and a message even when clients already spread their requests.

## Measurements

Ten processes with `GOMAXPROCS=1` on one 32-core machine, 20,000 lines/s of 1.5 KB from 300 tenants, and the largest
tenant at 10 times its baseline on three streams: 73 MB/s in all. The ratio is the busiest of the shard's seven nodes to
their mean CPU time over 12 s. Each row is one run. Other jobs loaded the machine to 28 in the first row and to 65 or
more in the others, so latencies are not comparable. No push was refused, and the checker found no violation.

| `spreading` | Clients send to | CPU ratio | Decoded MB/s on the shard's nodes | Burst push p99 |
| --- | --- | --- | --- | --- |
| `least_loaded` | All nodes | 1.20 | 7.5 to 10.2 | 32 ms |
| `round_robin` | All nodes | 1.22 | 7.9 to 10.2 | 45 ms |
| `off` | All nodes | 1.36 | 6.7 to 21.5 | 58 ms |
| `least_loaded` | One node | 1.41 | 4.9 to 11.0 | 66 ms |
| `off` | One node | 2.43 | 0 to 66.9 | 108 ms |
| `least_loaded`, one distributor killed | Three nodes | | | 66 ms |
| `least_loaded`, one distributor paused | Three nodes | | | 71 ms |

The two policies tie here. `least_loaded` is the default because it also reacts to other tenants' load, which this
workload does not exercise; that advantage is not measured.

The wrong guess was that replica work would show the difference. With `off`, the busiest WAL took 7.7 MB/s against 6.4
to 6.9 with spreading: two nodes are replicas of two of the shard's three partitions in any case. Almost all of the gain
came from spreading the decode work. No stream exceeded a partition's capacity at this rate, so the case that spreading
exists for still needs real one-core machines.

## Failover

A forwarded push that is late is processed on the receiving node as well, since that node is known to be alive and any
node can write to any partition. "Late" is twice the mean latency plus six deviations, and at least 35 ms, so that the
delay lengthens under overload. Level 0 held 1.001 to 1.004 copies of each entry in healthy runs.

A push over 2 MiB is divided into records. Review found that this could reorder entries with equal timestamps: if the
first record failed and the second was stored, the resent first record had the later arrival time. Records that divide
such entries are now stored in sequence.
