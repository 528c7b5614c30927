# Yielding whenever no processor is idle (reverted)

## Problem

In [the short production burst](../measurements/full-size-short-burst.md), a trace of the largest tenant's owner showed 7.6 of 8 processors busy for a second. A goroutine waited 0.4 ms
for a processor at the median, 21 ms at p90 and 60 ms at p99. A scatter to 126 partitions has hundreds of such wake-ups, and waits for the last one.

A holder polled the network only if holders occupied every processor. On that node, most processors ran goroutines without a slot, so the holders never yielded, and ran for up to 10 ms.

## Options

`ringlog-bench --workload test-scale --nodes 8 --node-cores 2 --rate 135000 --burst 10`, 32 s of the burst, alternately. The host withheld time in the first two of three rounds, which
decided their results: searches of the old build took 15 s and 0.3 s at the median, and those of the new one 15 s and 0.1 s. The third round was quiet:

| p99, ms | Common text | Filtered count | Histogram | Trace | Other tenants | Push | µs a line |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 245 | 238 | 318 | 144 | 172 | 43 | 38.1 |
| Yield if running and runnable goroutines exceed the processors | 186 | 159 | 182 | 130 | 99 | 43 | 38.4 |
| Also a weight of 60 instead of 20 for searches | 247 | 158 | 597 | 160 | 155 | 46 | 42.0 |

The yield was kept at first, on the evidence of this one pair of runs, and [the production run](../measurements/full-size-several-owners.md) had it. It is reverted: under the race detector,
two tests of `internal/query` then exceeded the query timeout. The likely cause is that a holder waits for a whole poll after each millisecond if other goroutines occupy every processor.

The higher weight was rejected: in the first round it lowered the searches' median from 15 to 5 s, but the burst got 8.1 times its
baseline instead of 9.9.
