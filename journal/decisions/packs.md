# Small tenants share packs

**Status.** On, with `--pack-interval=13h`. An explicit `--publish-interval` keeps its released meaning, so it turns packs off unless both are set.

**Problem.** On `small` (30,000 tenants) the PUTs cost more than the storage. A commit takes three, however little its tenant has sent, and each
tenant has two an hour. The target of 30,000 an hour allows a tenant 24 a day, merges and expiry included.

## Design

| Option | Outcome |
| --- | --- |
| Publish every 12 hours | About 2 million sections in the notices of a partition, and up to 720 for one search |
| Manifests that tenants share | A second catalog, with its own collection, repair, backup and query path |
| `3a9f2a9`: packs and a descriptor replace the flushes only on the replicas | The ledger keeps its meaning. But each usage sample, backup and recovery publishes from the bucket, and would have to understand descriptors or read 12 hours of flushes |
| Packs replace the flushes in the ledger too | Chosen. No new format, and a pack is an ordinary level-0 object |

A publication commits the tenants with 2 MiB of lines, and merges the others to packs. When all three replicas have those notices, the
flushes enter the ledger. A partition publishes all its packs when the oldest is due. After any failure, it publishes as before.

The price is that the ledger no longer proves that the manifests cover an object. Two readers relied on that: a query with a cached ledger,
and whoever lists level 0 before reading the ledger. For the second, the ledger itself names the packs that must exist:
each packing has a block of IDs, and its unused rest enters the ledger together with the flushes. Those packs count as *missing* objects do.

| Concern | How it is met |
| --- | --- |
| Empty disks | The scan of the bucket finds packs like flushes |
| Stopped or lost partition, rebuilt ring | The recovery publishes packs, and fails until the ledger lists each required one |
| Damage | `verify` names a missing pack without any replica. A packing fails on a damaged input; a pack's sections are deferred like others |
| Backup | It publishes first. A request to publish also waits for the packs that appear meanwhile |
| Erasure | A pack with a deleted entry is published and deleted. A packer that finds an input published after its upload discards its packs |
| Expiry | A tenant whose lines could expire within the interval is not packed. After a retention is shortened, packs keep hidden lines for up to one interval |
| Usage | A sample publishes all packs. A tenant's own request adds its sections of packs, without their resends |
| Ring change | A partition that stays commits only the tenants that leave it, and packs the others again. One that is retired commits all |

## Measurements

At `935cc03`, `go test ./internal/storage/compactor -run Estimate -estimate-requests -v` runs every hundredth tenant of `small` for three virtual days, with a
retention of one, and scales the last day. It gives **209,000 PUTs an hour without packs, and 25,300 with packs of 12 hours.** That is a model: it
gives each tenant one partition and even traffic, omits the 49 largest, and has no leases or listings of garbage collection. Tenants that move among three
partitions would add an estimated 15,000.

On three real nodes, with 2,000 tenants, 20 ms of bucket latency, data in memory, and a publication every 10 s (two pairs of runs for the first three rows, one for the others):

| | Off | On |
| --- | --- | --- |
| Bucket requests a second during the load | 322, 305 | 91, 92 |
| CPU-seconds, to the final form | 31.5, 31.7 | 29.0, 29.2 |
| Stored bytes for each line | 134.2, 134.3 | 134.3, 134.3 |
| Search of recent lines, p50 and p99 | 67 and 96 ms | 71 and 104 ms |
| Read around an earlier push, p50 and p99 | 53 and 143 ms | 96 and 195 ms |

800 seeds of the simulation, with 7,000 packings, found no violation. Only 33 of those packed a pack again. One real run with a killed node had no wrong answer in 3,585.

One of 120 later seeds, 6013, found [a bug that does not depend on packs](../bugs/replication/release-before-saved-state.md).

**A wrong guess** was that a join costs PUTs because tenants leave their partitions. A seventh node caused 2,160 PUTs without packs and 2,162 with them,
for 3,000 tenants. In both runs they published the flushes of one partition, which the join had presumably replaced.

**Packs do not approach 4 times VictoriaLogs.** On `varied-mixed` with background compaction, the nodes spend 29% of their CPU time on pushes, 21% on the
final encoding and its check, 11% on flushes, and 6.5% on publishing. That last share bounds the gain of the final encoding at publication, which would
also leave a tenant 48 objects a day instead of one run. A forced compaction already encodes once; on `varied-long`, 30% is that encoding.

## What preceded turning it on

| Problem | Solution |
| --- | --- |
| A backup, compaction or recovery skips an object that is packed after its listing | It then publishes the packs that the ledger requires. Repeating until no ledger requires any would never end in a large cluster, so it repeats only if another node released one of those first |
| An erasure's check and `verify` miss such a pack | They look for the required packs too |
| All packs of `small` are an estimated 14 GB for one replica, and peers take over after 10 minutes | Ranges of tenants are committed first, 1 GiB at a time. Publishing a subset of the packs instead would commit twice the tenants at each boundary |
| A sample of the usage cut a partition's packs into about four batches, each with a commit for every tenant | A batch may hold all of them |
| With 12 hours, staggered down to 9, the daily sample was a third publication | 13 hours, staggered down to 12.2 |
| A rebuilt ledger forgets its required packs; a restart resets their age | The rebuild names them in the marker; the notice has the time |
| A failed packing left packs until their adoption | It deletes them |
| A tail compared old pushes of a pack with a log that may lack them | It reads only the arrivals after its position |
| Each search of a tenant without a manifest took two listings | The first packing creates the root and its marker |
| Each new tenant took three listings | Eight or more in one publication share them. Beyond 250 keys for each, or 200,000, they list separately, so a large bucket gains nothing |

`go test ./test -run MeasureRequestsOfSmall -day-length 8m -timeout 15m -v` sends one day of every 300th tenant to six real nodes, 180 times as fast, with 20 ms
of bucket latency. One run each at `2e46029`, side by side, before recent objects were cached on disk:

| | `-pack-interval 0s` | 13 hours |
| --- | --- | --- |
| PUTs an hour: objects and manifests, times 300 | 217,600 | 21,600 |
| Level 0 and ledgers | 320 | 330 |
| Lease, clock and usage counters, at their real rate | 6,300 | 6,500 |
| **Sum** | **224,200** | **28,400** |
| Search of 15 minutes, p50 and p99 | 55 and 82 ms | 55 and 89 ms |
| Of 1 hour | 57 and 110 ms | 57 and 107 ms |
| Of 12 hours | 64 and 136 ms | 59 and 117 ms |

The margin is thin. The tenant of rank 150 stands for the 300 largest, and the sample never reaches the 1 GiB at which the full load publishes
early. Listings of garbage collection, about 7,500 an hour, are not counted.

## What remains

- An independent fault test on real nodes: a corrupt pack and `abandon-object`, `restore --salvage`, a rebuilt ledger, and kills during a packing.
- Packs of gigabytes were not measured, nor was the memory of their notices. A backup, a replacement and the 503 after `declare-lost` all last until those are published.
- The upload of a pack holds all of its node's memory for publishing.

To make a join cheap, a retired partition must hand its sections to its tenants' new partitions, as packs of those. That was not built.
