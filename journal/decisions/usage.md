# Usage for billing

`ringlog_tenant_bytes_total` showed 30% of the bytes of 3,000 tenants. An invoice needs every tenant's bytes within 0.1%, through crashes,
with a resent push counted once. For a tenant that sends a hundred pushes a day, that means exactly.

| Option | Result |
| --- | --- |
| Distributors count, and save periodically | Not built. A crash loses the last interval, and no node can tell a resent push. |
| `bytes_over_time` for each tenant and day | Not built. An import changes days that were billed already, and a deletion lowers the bill. |
| A running sum in the manifest, plus the level-0 sections that replicas list, less duplicates | Built in 3a9f2a9. It depends on how data is published, which was being redesigned. |
| The same sum after a forced publication | Chosen. It reads only manifests, and costs one further publication a day. |

Scanned and refused bytes leave no trace in stored data, so they are counters that each process saves. A crash loses up to one interval of them.

## Measurements

`go test ./test -run TestUsageMatches -usage-tenants 30000` sends each tenant two pushes, each of them twice, and kills a node meanwhile. In one run on
2 shared cores and tmpfs, every tenant's ingested bytes were exact at all four samples. Those took 89 and 73 s with the publication of all tenants, and 12
and 24 s after a compaction.

With `varied-mixed` for 8 tenants and a node killed, the total before and after compaction equaled the 237,682,568 distinct bytes of `admin verify`.

## What failed

A salvage does not call `Area.FinishRestore`. A copy by the steps of 0d9a875 has the version marker of the open day without its document, so
verification failed if it ran before a node had computed that day again. `Area.FinishSalvage` now does that.

## Copies that were billed

After node kills with resent pushes, a large tenant's usage was 0.87% too high in one of four runs on nodes of 512 MiB. The meter merged all
overlapping unchecked objects at once, and skipped a group that did not fit, so its copies counted. Four more cases did the same: over 1 GiB to
decode, over 4,096 unchecked objects, a truncated list of checked objects, and unchecked joined objects. A later day was credited, but a final row was wrong.

| Option | Result |
| --- | --- |
| Fail the tenant's sample | Not built. A busy tenant on small nodes might never be measured. |
| Compare everything | Not built. After an upgrade or a rebuild all objects are unchecked, so a sample would decode the tenant's whole log. |
| Halve a merge that does not fit, and probe the second half against the first | Chosen for memory. The result is exact. |
| Leave out what was not compared, and mark the row stale | Chosen for the limits on work. The total is a lower bound, and reaches the true one with compaction. |

On 4 nodes of 512 MiB, one tenant sent 1 GB in four phases of 20 s, each with a kill and followed by a sample. A third of the pushes went to two nodes at once,
and a tenth were resent later. In three alternating runs, the old meter's fourth sample was 2.7, 2.4 and 2.7% too high. All 15 samples of the new one were exact.

## Rebuilt manifests

A rebuild starts the counter at 0, which dropped all bytes between two samples.

| Option | Result |
| --- | --- |
| Copy the counter to the version marker | Not built. It changes a released format, and the rebuilt manifest also lists replaced objects, whose removal would lower the counter. |
| Count the growth of all stored lines | Not built. With a steady retention it is 0. |
| Count the growth of the distinct lines of today and yesterday | Chosen. It is exact unless lines are backdated further, expire or are deleted meanwhile, or were undecided. |

From cluster version 2 on, the growth [covers all retained days](../bugs/deletion/rebuild-lost-backdated-usage.md). A
[local copy](../bugs/deletion/crash-lost-scanned-bytes.md) shortens the loss of scanned and refused bytes in a crash.
