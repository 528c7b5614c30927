# Replicas encode their own records

A large tenant's records are published in slices: the first-ranked available replica sorts 32 MiB of them, asks the tenant's tables which entries are
new, encodes them once, and has the owner commit them. This entry has the first design. [The coordination](slice-coordination.md) changed later, and [rounds were deleted](deleting-rounds.md).

## Problem

Every fallback of a round costs more than the round. In an overload with a killed node, a line of `7bdf6f3e` took 141 µs and 3,770 bytes of bucket traffic to
store 260, and at 4.2M lines/s publishing fell to 1.3M. A prototype in which replicas encoded their own records took 71 µs and 284 bytes in the same overload.

## Design (`2c049c14`)

- `replica/slice.go` decides which records to cut. It drops a record only after a manifest covers it, so two replicas that slice one record only waste work.
- `merge/slice.go` sorts the records, claims their rows at the [table nodes](table-nodes.md), and writes checked, [spare](spare-objects.md) and unchecked objects.
- The owner validates all waiting slices against one root, and commits them with one conditional PUT.
- Level 0 remains for the cases in which waiting cannot help. `replica/slice.go` lists them.

The simulation of a whole cluster runs with slices (`TestRandomFaultsWithSlices`; 1,200 seeds passed at `2c049c14`). Six real processes at 12,000 lines/s,
with 22% of the pushes resent, two kills and a pause, gave no wrong answer.

## What went wrong

1. **One timeout from the start of a slice mistook saturation for failure.** On a node without free CPU, a slice takes longer than 30 s to encode. Its peers
   repeated it, and the tenant then fell back to level 0. A slice now has 3 minutes to encode and one after its upload, at most three encode at once, and peers take the
   records that are in no slice (`c3c2f7f0`).
2. **A flush request waited for one tenant's paused manifest.** Requests and ring changes concern all tenants, so they send a stalled tenant to level 0 after 30 s.
3. **Encoding a slice again made others encode again.** A table node that is replaced loses its claims. The owner rejected a spare object whose holder was unknown. Its
   flusher claimed those entries as new, which invalidated the slice that really held them, and so on: 107 repeated encodings for about 37 commits. Now such a
   slice waits, and after 20 s commits its uploaded copies as unchecked objects (`713da473`). The same run has 25 repeated encodings for 47 commits, and 2% of its
   lines are unchecked. The remaining ones are conflicts between checked objects that were claimed at the old and at the new table node.

## Measurements

`ringlog-bench --workload dense` with one tenant and a bucket with 20 ms of latency, without compaction, at `713da473`. One run each, on a shared machine, so the CPU times
are uncertain by about 10%. No answer was wrong.

| Run | Code | Bytes written per line | Bytes read per line | Share through level 0 | µs per line |
|---|---|---:|---:|---:|---:|
| Six nodes of 0.22 cores, 6,000 lines/s | Rounds | 263 | 0.8 | 1% | 90 |
| | Slices | 285 | 2.3 | 1% | 89 |
| The same at 20,000 lines/s, 12% of the pushes resent, one node down for 30 s | `7bdf6f3e` | 620 | 1,328 | 90% | 61 |
| | Rounds with spare objects (before `713da473`) | 622 | 625 | 86% | 59 |
| | Slices | 406 | 89 | 8% | 68 |
| Three nodes, 5,000 lines/s, 12% resent, with searches (histogram p50 / p99: 26 / 96 ms) | Rounds | 290 | 1.0 | | 110 |
| (14 / 36 ms) | Slices | 311 | 3.2 | | 93 |

Slices reduce the bucket traffic of an overload to a quarter, but not yet its CPU time. The repeated encodings after the kill and the restart are the likely cause. They also store
7 to 8% more than rounds, which sort more lines at once. A repetition of the overload with rounds ended when a verifying query exceeded its timeout of a minute.

**Compacting slices was not affordable at first** ([the cause and the fix](compacting-slices.md)). Six nodes with 1 GiB each took 8,000 lines/s of two tenants for 60 s, and then a forced compaction. The whole run read 987 bytes per
line with `7bdf6f3e`, 430 with rounds and spare objects, and 1,751 with slices. The compaction took 2.6, 3.2 and 14.2 CPU seconds. A run of slices for 100 s, with a pause of the
bucket and a kill, read 4,122, and its answers were exact. The cause is not confirmed. Each slice spans all streams, so each part of a divided merge may decode a block of every slice.

## The size of the root

A commit of slices adds many objects, and each commit writes the root. The table gives the KB that one commit writes, including pages.

| Capacity of the root | 4 added objects | 20 | 170 |
|---|---:|---:|---:|
| 128 | 57 | 142 | 851 |
| 2,048 | 523 | 529 | 671 |
| Growing with the square root of the added objects (chosen) | 57 | 128 | 417 |
