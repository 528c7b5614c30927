# Small tenants share packs

**Status.** Built behind the hidden `--pack-interval`, which is off. The last section says what must precede turning it on.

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
| Expiry | Queries hide expired lines, but packs keep them for up to one more interval |
| Usage | A sample publishes all packs. A tenant's own open day lags by the pack interval |
| Ring change | A partition that stays commits only the tenants that leave it, and packs the others again. One that is retired commits all |

## Measurements

`go test ./internal/storage/compactor -run Estimate -estimate-requests -v` runs every hundredth tenant of `small` for three virtual days, with a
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

## Before it is turned on

1. An independent fault test on real nodes: live tails across a packing, backup and `restore --salvage`, `abandon-object` and a corrupt pack, a rebuilt ledger, and a scale-down.
2. Searches must be no slower. A tenant has no manifest for its first 12 hours, and each read of that takes two listings, which are billed like PUTs. Let its first packing create the root.
3. `PublishFlushed` and `CompactAll` need a second pass for a packing that overlaps them. The first now fails with "is missing", although the pack is stored.
4. `CheckLevel0` must also expect the required packs. Its listing can miss both a pack and its inputs if those are deleted without a delay.
5. A publication of all packs of `small` is an estimated 14 GB for one replica, within a timeout of 10 minutes. Divide it by tenant range, and measure it and the memory of the notices. A packing also holds all merge memory of its node.
6. A rebuilt ledger whose marker is lost too forgets the required packs. A restart also resets the age of packs, until adoption at twice the interval.
7. A node without this code would release flushes without listing packs, so the switch needs a cluster version. The documents need the new ID range and the delays of expiry and usage.

To make a join cheap, a retired partition must hand its sections to its tenants' new partitions, as packs of those. That was not built.
