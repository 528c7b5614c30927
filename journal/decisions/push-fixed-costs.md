# The costs of a push outside batching

## Problem

[Batching](push-batching.md) does nothing for clients that wait, or for large pushes. With 5-line pushes, decoding and encoding were 12% of the nodes'
CPU time, and with 120 lines 39%. All figures are from four CPUs of a busy virtual machine.

## Messages and goroutines

CPU-seconds of three nodes for 10,000 pushes of 5 lines from 16 waiting clients. Each row adds to the one above; the columns are alternating runs
on seeds 901 to 903. The single steps are within the noise, so the last column has the profiles' shares.

| | 901 | 902 | 903 | Profile |
| --- | --- | --- | --- | --- |
| Before | 6.59 | 6.21 | 4.96 | |
| Socket reads and writes that the Go runtime does not see | 5.88 | 5.48 | 4.89 | The monitor thread on `small`: 4.1 to 2.5% |
| The first attempt of a call runs on the caller's goroutine | 4.91 | 4.80 | 4.92 | Stack growth: 3.8 to 1.3% |
| Both ends keep the encoded vote on the settings | 4.99 | 4.55 | 4.87 | Its CBOR had taken 2.4% |

**The settings check on the append** was designed, not built. A writer that is a replica could let a peer compare the versions, and store its own
copy only after that peer's reply. But a push would then wait for two syncs in series whenever it needs that copy, and every 400 or 429 would still need
the separate check. A batch shares one check, which is about 1% of `small` on the asking node.

## Decoding

`BenchmarkBodyToRecord`, with all variants at once on one CPU, three times. Median change in the time from a body to a record.

| Change | `mixed` | `long` | `bulk` | OTLP |
| --- | --- | --- | --- | --- |
| After free text, read the pairs only if one may be a level | -7% | -7% | -7% | 0 |
| Keep the normalized, sorted names of a sequence of metadata keys | -1% | 0 | -1% | -13% |
| Fast paths for two-byte lengths, short attributes, label values and sorted labels | -1% | -1% | 0 | -4% |
| A snappy decoder without a branch on the kind of element, in assembly | -8% | -9% | -6% | Not used |
| Not kept: that decoder in Go, at 90 instructions an element instead of 25 | -3% | -2% | -1% | |
| Not kept: MinLZ's fastest SIMD level, for 9, 16, 9 and 2% more bytes between zones | -7% | -11% | -9% | -7% |

Keeping 32 released WAL segments instead of 8 took the WALs from 9.5 to 8.9% of one profile. That was not worth 192 MiB of each disk.

## What remains

Percent of the servers' CPU time during the load.

| | 5 lines, waiting clients | `small`, batched | 120 lines of 1.5 KB |
| --- | --- | --- | --- |
| HTTP, authorization and admission | 22 | 20 | 6 |
| Decoding and encoding | 12 | 29 | 34 |
| Starting the appends | 8 | 7 | 3 |
| Three WALs | 12 | 7 | 14 |
| Go scheduler | 14 | 13 | 7 |
| RPC, flushes and the rest | 32 | 24 | 36 |

With small pushes no function has over 5%. A further halving needs one event loop for HTTP, RPC and the WAL, without `net/http`. With large
ones, MinLZ's match search is 11%, and cannot get faster without more bytes between zones.

## Against the targets

CPU-seconds of all processes with a forced compaction, in one short run each. `caf9215` also has rounds without level 0.

| | `ac5f71b` | `caf9215` | VictoriaLogs | Ratio | Target |
| --- | --- | --- | --- | --- | --- |
| `varied-mixed`, 750,000 lines | 24.9 | 23.6 | 50.4 | 2.1 | 4 |
| `varied-long`, 250,000 | 20.1 | 19.6 | 36.3 | 1.9 | 4 |
| `varied-bulk`, 1,200,000 | 15.6 | 12.1 | 36.9 | 3.0 | 4 |
| Only the OTLP records of `wide`, 300,000 | | 4.6 | 15.2 | 3.3 | 4 |
| 5-line pushes, 150,000 lines | 22.3 | 20.4 | 11.3 | 1.8 times the cost | 1.5 |

The OTLP row needed a modified generator, with which the checker refused 14 of the peer's answers and none of Ringlog's. That was not analyzed.
On `varied-mixed` and `varied-long`, the flush and the compaction after the load alone take all that a ratio of 4 allows.
