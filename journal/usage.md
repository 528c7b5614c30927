# Usage for billing

## Problem

`ringlog_tenant_bytes_total` showed 500 of 1,354 tenants, and lost 40% of one total. An invoice needs every tenant's
bytes within 0.1%, through crashes, with a resent push counted once. For a tenant that sends a hundred pushes a day, that means
exactly.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Distributors count, and save periodically | A crash loses the last interval. No node can tell a resent push, and a hedged one is counted on two nodes. |
| Replicas count what they flush | Two replicas may flush the same records after a failure, and a resent push may reach another partition. |
| `bytes_over_time` for each tenant and day | It is exact, but by timestamp: an import changes days that were billed already, and a deletion lowers the bill. |
| A running sum in the manifest, plus the unpublished sections | Copies stay in packs and unchecked objects for 12 hours or more, so at each midnight a small tenant's resent pushes count twice. |
| The same, less the duplicates that a merge of the overlapping unchecked sections finds | Chosen. Sections that overlap no other are not read. |

A sample flushes first, because a record's `RawBytes` includes an allowance for long stream keys, and because everything can then be
read from the bucket.

Scanned bytes leave no trace in stored data, so they are counters. An owner that collects them exactly once would need acknowledgements
and a path for stopping nodes. Instead each process overwrites one object with its running sums. At a fixed minute that would be 60,000
PUTs an hour for 1,000 nodes, so the interval grows with the node count, which gives at most 900. A crash then loses on average as much as the
whole cluster scans in 2 s, if queries are spread evenly.

## Measurements

Single runs of three nodes on a shared 32-core virtual machine.

`go test ./test -run TestUsageMatches -v -usage-tenants 30000` sends each tenant two pushes, each of them twice, and kills a node meanwhile.
Every tenant's ingested bytes were exact at every sample.

| Sample of 30,000 tenants | Time |
| --- | --- |
| All unpublished and with copies, one node dead | 17.9 s |
| All with unpublished copies of published entries | 13.3 s |
| All compacted and changed | 4.2 s |
| None changed | 1.4 s |
| One tenant | 0.4 to 0.5 s |

With `varied-mixed` at 30,000 lines/s for 20 skewed tenants, 2% resent and a node killed, samples during the load took 1.4 to 2.2 s.
Before and after compaction, the total equaled the 455,963,564 distinct bytes of `ringlog admin verify`.

Applying 30,001 overrides in one transaction took 0.9 s.

## Known difference

A section's `RawBytes` includes the length prefixes of the metadata, and admission's rate does not: usually 2 bytes for each pair. Removing
them would need a pair count in every block, so the documentation defines ingested bytes with them.
