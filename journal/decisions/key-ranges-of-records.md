# Rounds divide records by service

**Problem.** [Rounds of records](rounds-of-records.md) declined tenants with many services, and slowed the incident searches. Logs of each round, and the
goroutines of [nine machines](../measurements/eighth-of-production.md), showed four causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| A declined tenant used level 0 for 10 minutes, but only in the partitions that had offered. Its burst used the others too | Each round committed records and then sections, in series | Nothing is declined |
| A resent push made a part read and verify every object with a copy, one range after another, while it held its memory | 91 of 123 running parts were in the probe, and 166 waited for memory | The owner recognizes the record by its digest. Placement nodes verify the objects beside the parts, with one request each |
| Every time slice had one block with all quiet services | Their searches opened about 10 times more blocks | Hot and mixed records get separate parts |
| A flush failed because a round had released its records. Peers ignore the offers of a failing replica, and flushed those records | "The WAL entry was released", and then "no replica has returned record" | That is no failure |

## Designs for many services

| Design | Outcome |
| --- | --- |
| A flusher keeps its section, and serves key ranges | Not built. It keeps the third encoding, and two thirds of its bytes would cross zones |
| One large part | Not built. It does not fit the default memory limit, and takes seconds |
| Each of up to four key ranges reads all mixed records, and copies its entries | Chosen. A pass costs an estimated third of a copy in level 0 |

## Measurements

5630fe68 against its parent, alternately, on new seeds and a shared machine. No answer was wrong. The changes were not measured one by one.
The closed loops ran with a forced compaction on four cores. `dense` had `--tenants 5 --streams 1500000 --rate 25000 --duration 40s --memory-limit 4GiB`.

| | Before | After |
| --- | --- | --- |
| `dense`: µs a line, nodes only | 65.9, 64.6, 57.7 | 58.1, 51.6, 52.5 |
| Bucket bytes over stored bytes | 7.5, 6.6, 7.3 | 2.7, 2.1, 2.7 |
| Bytes a line: stored, and between zones | 259 and 1,157 | 260 and 1,155 |
| `varied-mixed --tenants 1`, 1.5M lines: CPU seconds | 33.1 | 29.4 |
| Bucket bytes over stored bytes; stored bytes a line | 5.0; 74.3 | 1.16; 74.8 |
| `varied-long`: CPU seconds | 34.4 | **37.0** |
| `varied-bulk`: CPU seconds | 20.3, 20.2, 17.6 | **22.9, 22.6, 18.2** |
| The burst on 12 nodes with a kill, 55 s: histogram p99, ms | 320 | 47, 73 |
| p99 of the common text, and of the burst's pushes | 392 and 112 | 105 and 11, 105 and 21 |
| Final flush, s | 22.2 | 2.2, 2.0 |

The parent ran the burst once, while the machine was busier. `varied-bulk` pays 4% for describing its records, and 2% for sorting them instead of merging.

## What remains

- **Resends still cause most bucket reads.** A copy is dropped only after its whole object was verified, and a mixed record has copies in all parts of a round.
  Resends come up to 2 minutes late, so runs of 40 s understate that: the steady state is an estimated 10 times the stored bytes. Checking only the footers of recent
  objects was rejected, since a resend would no longer repair their corruption. A spare object that queries skip, and that compaction drops, would keep that promise.
- A push above 256 KiB is divided among partitions at random, so its resend has other digests, and takes the slow probe.
- When an owner fails, its tenant uses level 0 for 30 s. The offer could go to the next owner.
- Medium tenants are still encoded four times or more.

The CPU seconds of `varied-mixed` on 935cc03, from one `perf` profile of all processes on four cores:

| Work | Seconds |
| --- | --- |
| Final encoding, with its check, its merges and its repetition for days that get further lines | 39 |
| Bucket requests: the store 12.7, its clients 10.9, manifests and passes 5.0 | 29 |
| Push decoding and record encoding | 17 |
| RPC 10.7, WAL 6.1, replicas 3.2 | 20 |
| Flushes 13.2, publishing 7.2 | 20 |
| HTTP 7.8, Go's scheduler 7.7, garbage collection 2.5, other 3.4 | 21 |

Four times VictoriaLogs needs half of that. Without any flush, publication or bucket request, two thirds would remain.
