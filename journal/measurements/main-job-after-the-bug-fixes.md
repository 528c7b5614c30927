# The main job after the fixes of b4d8a7ee's bugs

**Question.** The fixes authorize each request twice, preempt the memory of tasks, and verify resends again. What do they cost in the main job?

**Method.** b4d8a7ee and 52463eee, alternately, three runs each, with 12 nodes as processes on 32 otherwise idle cores:

```sh
ringlog-bench --workload test-scale --nodes 12 --rate 40000 --burst 10 --duration 60s --seed 90917 --fault kill:3@30s+15s \
    --objstore-latency 20ms --skip-compaction --verify-each-stage=false --serve-arg=--deletion-delay=20s
```

| | b4d8a7ee | 52463eee |
| --- | --- | --- |
| Lines per CPU-second, with searches | 13,476; 16,246; 15,361 | 15,508; 16,035; 16,569 |
| Lines compared byte for byte, in each run | 4,692,120 | 4,692,120 |
| Violations, and missed targets | None | None |

The difference is within the variation of b4d8a7ee. This workload has no rules, deletions or keyed pushes, and few resends.

**Other costs**, from one run each by independent testers (models):

| Case | b4d8a7ee | With the fixes |
| --- | --- | --- |
| Bucket reads at 5 MB/s with 5% resends, in 70 s | 18 MB | 49 MB |
| CPU time for 250,000 backdated lines, with 32 stream retentions | 0.2 s | 1.1 to 2.1 s |
| `rate_counter` at 256 MiB | Answers over 1,000,000 samples | 400 at 800,000 |

An import of 300,000 lines takes 14.4 s instead of 4.8 s, since it reads them back.

## After the fixes of usage, deletions, faults and query order

The same command with `--exclude-nodes 3`, at 7a7fd7da. The host withheld up to 621 s of CPU time from a run.

| | b4d8a7ee | 7a7fd7da |
| --- | --- | --- |
| Lines per CPU-second | 12,664; 10,768; 14,952 | 13,127; 14,214; 16,175 |
| Seconds that the host withheld | 105; 621; 35 | 209; 32; 1 |
| Push p99 of the bursting tenant, in ms | 32; 207; 19 | 30; 21; 14 |
| Common text p99, in ms | 145; 1,198; 139 | 228; 80; 65 |
| Violations, refusals | None | None |
| Missed targets | The second run | None |

No cost shows within this variation. On saturated nodes (`--scenario kill --scale 0.35`, four shared CPUs), an independent tester (a model) measured an incident search p90 of
12 to 19 s against 6 to 11 s before these fixes, and a slowest new line of the burst of 2.0 to 4.4 s against 12 to 13 s. The cause was not isolated.

## With the bound on a burst's backlog

The same command at 0e4ee32e. The host withheld at most 6 s from a run.

| | b4d8a7ee | 0e4ee32e |
| --- | --- | --- |
| Lines per CPU-second | 12,560; 15,207; 15,022 | 15,514; 16,046; 15,583 |
| Bytes read from the bucket per line | 81; 83; 80 | 118; 117; 129 |
| Violations, and lines missing of 4,692,120 | None | None |

No cost in CPU time shows. The bucket reads are about half as large again; the cause was not isolated.

## With all fixes

The same command at 21adf963. The host withheld at most 49 s from a run.

| | b4d8a7ee | 21adf963 |
| --- | --- | --- |
| Lines per CPU-second | 14,783; 14,572; 15,035 | 15,506; 15,159; 14,721 |
| Bytes read from the bucket per line | 80; 80; 81 | 129; 118; 127 |
| Bucket requests | 2,059; 2,121; 2,384 | 2,261; 1,958; 2,510 |
| Violations, missed targets, and lines missing of 4,692,120 | None | None |
