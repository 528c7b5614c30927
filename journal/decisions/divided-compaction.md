# Dividing the compaction of one tenant

## Problem

The largest production tenant stores 200 MB/s. On 100 one-core machines its forced compaction took 5.5 minutes on one
node, while 99 were idle.

Background compaction was already divided, into one job for each 8 MiB/s of the configured baseline, and each job took the
runs with one remainder of their random ID. Reading that code showed four faults:

- A tenant may send 10 times its baseline for as long as it likes, and got no more jobs.
- The modulus followed the number of runs, so jobs that listed at different times could merge the same run.
- A job's runs were random in time, so its output overlapped more queries than necessary.
- A pass repeated while any tier was full, which for this tenant is always. The node's other tenants waited behind it.

## Options

| Option | For | Against |
| --- | --- | --- |
| Disjoint sets of inputs | No byte is read twice | Cannot divide the last merge, which is two thirds of the CPU time |
| Key ranges of one merge, one commit | Divides any merge | Each part reads the index of every input, and decodes a boundary block twice |
| Time ranges | No planning | Blocks of small streams span the whole run, so every part decodes all of them. Not built, except inside one large stream. |
| Key ranges with a commit for each | Less work is lost in a crash | An input can be removed only after all parts, so both copies would be live meanwhile. Not built. |

The first two are both built, on one pool of slots. The owner plans all merges of a round, and cuts a merge into key
ranges only if the round has too few merges for its slots. The pool follows the bytes to merge, so the baseline and the
hash of runs are gone. Workers only upload, so the commit protocol, I7, T2 and T3 did not change, and neither did a format.

A sorted run is ordered by the sequence in its objects' IDs, which assumed one writer. An order field would have changed
the manifest. Instead each attempt at a part gets a new random writer ID and sequences from `part << 32`.

## Measurements

One tenant, 2,000,040 lines of `long`, about 480 MB in the fast encoding. Four nodes with `--memory-limit 2GiB`, each
pinned to one core of a shared AMD EPYC; 1, 2 or 4 have the compactor role. The object store adds 20 ms and shares those
cores. Each run starts from a copy of the same bucket. CPU is that of the nodes and the store, and varies by 25% with the
machine's other work. Old and new alternated. The old version uses one node, so its three runs had 4, 2 and 1 compactors.

| Forced compaction of | Version, nodes | Seconds | CPU seconds | Requests |
| --- | --- | --- | --- | --- |
| 31 published objects | Old | 24.3, 27.6, 29.7 | 13.8, 17.6, 19.4 | 830 |
| | New, 1 | 23.8, 25.3, 27.5 | 14.2, 15.8, 18.3 | 820 |
| | New, 2 | 12.1, 13.1, 13.3 | 14.3, 16.3, 17.5 | 1,030 |
| | New, 4 | 6.8, 6.9, 6.9 | 15.0, 15.4, 14.9 | 1,370 |
| 114 level-0 objects | Old | 61.4, 66.8, 67.2 | 24.7, 30.5, 30.6 | 2,670 |
| | New, 1 | 33.0, 38.5, 35.9 | 22.5, 27.7, 25.4 | 1,440 |
| | New, 2 | 19.2, 20.1, 19.6 | 23.9, 25.5, 25.7 | 1,900 |
| | New, 4 | 13.4, 15.5, 14.2 | 21.6, 25.6, 24.8 | 1,960 |
| 31 published objects, on one node with 4 cores and 4 GiB | Old | 23.0, 24.7, 26.1 | 15.6, 17.4, 19.1 | 710 |
| | New | 12.3, 13.4, 13.4 | 15.5, 16.9, 18.1 | 1,040 |

What each change gained on 4 nodes, in single runs:

| Change | Published | Level 0 |
| --- | --- | --- |
| Old | 29.2 s | 69.7 s, 2,685 requests |
| Key ranges | 10.0 s | 27.6 s, 4,385 requests |
| A forced publish gives disjoint sections to the nodes, at a quarter of the largest fan-in | | 20.3 s, 1,977 requests |
| The first reads of all inputs are parallel | 9.3 to 6.6 s | 19.6 to 13.4 s |

I expected CPU to be the limit. In the old level-0 case the node computed for only a third of the time: at the largest
fan-in a merge reads 128 KiB at a time, and waits 20 ms for each read. That is why one node gained too.

A paced tier merge of the published objects took 49.7, 25.2 and 13.9 s on 1, 2 and 4 nodes, or about 9 MB/s for each slot.
These are single runs of a build with parts of 32 MiB, a pass every 6 s and no minimum age of time slices. At that rate
200 MB/s needs 22 slots for each rewrite, and the dense encoding more. That load was not run.

`ringlog-bench` found exact counts after a compaction without faults, and after ones in which the owner was paused for 5 s
or killed. With a peer paused for 4 s or killed, one part was repeated, the compaction took 8.7 and 8.5 s, and
`admin verify` counted every entry once.

## Periodic work with 30,000 tenants

Manifest reads and garbage collection were already limited to a node's own tenants. But every node listed all manifests,
which is 30 requests, and ranked all nodes for each tenant. Now the owner of one job lists and ranks at most every 10
minutes, and the others ask it for their tenants. A node lists the bucket itself only if that call fails.
`TestMaintenanceOfANodeIsProportionalToItsOwnTenants` counts one listing and 30,000 manifest reads for all nodes together.

Garbage collection got its own loop. Listing 15 million objects would otherwise stop the tenant's compaction for hours.

## Not done

- Reads within a merge are synchronous, so a one-core node still waits for the bucket for about 40% of the time.
- A forced publish takes 256 level-0 objects at a time, which bounds its parallelism to about 30 nodes at 4 MB a section.
- A peer that is slow but responds is not hedged. It delays its round by one part.
- The owner assumes that its peers have as many slots as it has.
