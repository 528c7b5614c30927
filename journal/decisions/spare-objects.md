# Copies of resent lines go into spare objects

From cluster version 3, a round or a [slice](slices.md) writes an entry that the manifest already has to an object with `is_spare` (`004c9d53`). Another object
that is not spare holds each of its entries (I14). So counts, roll-ups and usage omit spare objects without reading anything.

## Problem

A round dropped a copy only after it had read and verified the object with the original, since the copy would otherwise have been the only readable one. That
read 770 bytes for each ingested line with 2% of the pushes resent, and 1,540 with more, to store 261.

## Decisions

- **Keep the copy, and verify nothing.** The verification and its cache are deleted. When an object is abandoned, the spare objects that overlap it lose the flag, so
  their entries count again. A `LossMark` does the same for a spare object that is committed after the abandonment (T33).
- **Until `finalize-upgrade`**, a round writes the copies to an ordinary unchecked object. That needs no code of its own: counts compare it, and compaction removes the duplicates.
- **Searches skip a spare object if all its copies arrived after their holders** (`HasOnlyLaterCopies`, `ea7c8c4a`). A search returns the copy with the earliest arrival, so
  it must read the others.
- **Compaction merges spare objects with each other, and never drops their entries.** A forced compaction first did drop them. That has to read all holders: it took 107 s for 1.2M
  lines, and grew quadratically (`6878bfdd`). Retention and deletions remove them like any other entries.

## Measurements

`ringlog-bench --workload dense`, three nodes on two CPUs, one tenant, 5,000 lines/s for 150 s with incident searches, a bucket with 20 ms of latency, no compaction.
One run each, all without a wrong answer. `--extra-resent-fraction 0.18` selects 20% of the pushes for a resend within two minutes, of which 12% fall within the run.

| Resent | Code | Bytes written per line | Bytes read per line | Histogram p50 / p99, ms | Resent push p99, ms |
|---|---|---:|---:|---:|---:|
| 2% | `7bdf6f3e` | 261 | 770 | 17 / 96 | 36 |
| 2% | Spare objects | 264 | 1.0 | 13 / 62 | 49 |
| 20% | `7bdf6f3e` | 261 | 1,540 | 21 / 134 | 448 |
| 20% | Spare objects | 290 | 1.0 | 26 / 96 | 34 |

Without searches and with 20% resent, a line took 65.4 µs of CPU before and 63.9 µs after. So the gain is bucket traffic, and the price is the storage of each copy.
