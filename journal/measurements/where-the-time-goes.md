# Where the time of the main job goes

The main job at 1/100 of the production load: 300 tenants push 4,692,120 lines (7.1 GB) in 60 s, the largest bursts tenfold from second 20 (97,000 lines/s in all),
the incident searches run, and one node is killed from second 30 to 45.

**This is not the full size.** No cluster of machines was available. The largest size was one machine with 32 AMD EPYC cores, which ran 24 one-core nodes as
processes, the object store with 20 ms of latency, and the generator. So all nodes have equal processors, one disk and no real network.

```sh
go build -o bin/ ./cmd/...
experiments/phases/measure.py bin 24 --workload test-scale --rate 40000 --burst 10 --duration 60s --seed 90917 \
    --fault kill:3@30s+15s --objstore-latency 20ms --serve-arg=--deletion-delay=20s
```

## The table

Commit 471aaa55, three runs. Each run compared every line, and found no violation.

| Phase | Took | Limit | Half of the nodes, 90%, last | Up to the 90%: computing, sending, disk, waiting | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Start, until `/ready` | 3.4 to 3.7 s | 0.1 s | 3.3 to 3.5 s, 3.4 to 3.7 s, 3.4 to 3.7 s | Running 6 to 8%, disk 0%, waiting 92 to 94% | The first ring, which needs every node | No tail: all wait for the same ring |
| Load | 60.0 to 60.1 s | 60 s | All at the end of the schedule | 25 to 29%, 3%, 5 to 6%, 63 to 67% | The next request | No tail. The busiest node has 1.3 to 1.5 times the median CPU time |
| Load, as CPU time | 293 to 327 s | 66 s | | | | |
| Restart of the killed node | 2.1 to 2.4 s | Not counted | One node | Not measured apart | | |
| Flush, until the backlog is 0 | 2.4 s | 0.1 s | 2.1 s, 2.3 to 2.4 s, 2.4 s | Running 11 to 14%, disk 7 to 18%, waiting 69 to 79% | Not the bucket, whose requests take 0.2 s of a node. The rest was not attributed | No tail beyond the poll's 0.2 s. The last had 1.0 to 1.7 times the median backlog, and no more CPU time |
| **Whole job** | **65.9 to 66.1 s** | **60.2 s** | | | | |

| Request | Typical (p50) | Slowest 1% (p99) | Waiting for |
| --- | --- | --- | --- |
| Push of the bursting tenant | 7.0 to 8.1 ms | 24 to 28 ms | Two replicas' syncs 59 to 69%, the node to which it was forwarded 29 to 40%, a CPU slot 1 to 2% |
| Push of its neighbors | 7.9 to 9.1 ms | 26 to 30 ms | The same samples |
| Push until found, bursting tenant | 20 to 24 ms | 47 and 50 ms; **1,023 ms** | |
| Search for a common text | 28 to 51 ms | 107 to 214 ms | Workers' scans 38 to 50%, the replicas' listings 22 to 41% (only 27 to 34 samples, of all searches) |
| Histogram | 27 to 35 ms | 58 ms; **1,032 and 1,063 ms** | |
| Search of another tenant | 9 to 11 ms | 52 to 124 ms | |

The bold figures are from runs in which a request of that kind got a 503. Only the restarting node answers that, and the client then waits for a second.
With 60 requests of a kind, one such request is the p99.

b4d8a7ee ran alternately, with 308 to 367 s of CPU time in the load. Its phases differed by at most 0.7 s, and one of its runs missed a latency target.

## At the boundary

Twice the load on 16 nodes is three times the load of a node: `16 --rate 80000 --verify-lines 200000`. No push got 429, no request failed, and all counts were exact.
Every run of both commits missed a latency target.

| | 471aaa55, three runs | b4d8a7ee, two runs | b4d8a7ee, first run |
| --- | --- | --- | --- |
| CPU time of a line, with searches | 56 to 61 µs | 57 and 59 µs | 84 µs |
| A node runs, over the whole load | 67 to 70% | 66 and 68% | 78% |
| Push p99 | 82 to 184 ms | 80 and 82 ms | 476 ms |
| Common text p50, p99 | 94 to 157 ms, 302 to 786 ms | 117 and 142 ms, 328 and 469 ms | **1.5 s, 28 s**, after 240 answers of 429 |
| Push until found, p99 | 194 to 1,112 ms | 118 and 144 ms | 4.6 s |

The last column is the hard case: with the same input, a line cost 1.4 times the CPU time, and the bursting tenant's searches collapsed while pushes went on. The first
run of the smaller load was slower too, so a slower host probably began it. That is the [overload](../decisions/overload-by-a-burst.md) of the known issues,
and the three runs of the newer commit do not show that it is gone.

## What follows

- At this load the nodes mostly wait for requests, and there is no long tail. The wall time says little, since the clients set it.
- The gap is the work for each line: 4.5 to 5.0 times the limit, of which 82% is computing. The limit omits the searches, and this run does not separate their share.
- Near saturation, searches fail first. So the next steps are less work for each line, and a bound on the cost of searches over a backlog.
- The start and the flush wait for others, and not for hardware. They take seconds, and no client waits for them.

No speed work was done on these findings.

## Method

- **Limits.** The load cannot end before its schedule. Its CPU limit is 14.0 µs for a line, the [estimate for lines of 1.5 KB](../decisions/write-path-speed.md#roofline-and-the-remaining-gap).
  The flush has about 0.5 million lines, at that estimate's 3.5 µs on 24 cores, and one PUT. A start needs about five sequential requests to the bucket.
- **States.** The script reads the states of each node's threads about 20 times a second. A node is *running* if a thread is runnable, otherwise *on disk* if one is
  in an uninterruptible wait, and otherwise *waiting*. CPU profiles of the burst divide the running time into sockets (*sending*), files (added to *disk*) and the rest.
- **Waits of requests** are the innermost functions in about 30 goroutine dumps a second, each of a random node.
- The sampling runs beside the nodes, and its cost to them is in the figures.
