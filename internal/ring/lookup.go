package ring

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
)

// shardCacheSize is the number of slots of the direct-mapped shard cache. A collision costs one recomputation.
const shardCacheSize = 8192

// maxCachedReadSetSize bounds the cache's memory when the default shard is very large.
const maxCachedReadSetSize = 32

// lookupTables holds the rendezvous hashing candidates of one ring.
type lookupTables struct {
	// placements is parallel to State.Placements.
	placements []candidates[Partition]
	workers    candidates[Node]
	owners     candidates[Node]
	shards     [shardCacheSize]atomic.Pointer[tenantShard]
}

type tenantShard struct {
	tenant         string
	writePlacement uint64
	writeShard     []Partition
	readSet        []Partition
}

func (t *lookupTables) build(state *State) {
	t.placements = make([]candidates[Partition], len(state.Placements))
	for i := range state.Placements {
		for _, partition := range state.GetPlacementPartitions(&state.Placements[i]) {
			t.placements[i].add(partition, mixBits(uint64(partition.Token)+1))
		}
	}
	hasCompactor := slices.ContainsFunc(state.Nodes, func(node Node) bool { return node.State == StateActive && node.Roles.Has(RoleCompactor) })
	for _, node := range state.Nodes {
		if node.State != StateActive {
			continue
		}
		hash := xxh3.HashString(string(node.ID))
		if node.Roles.Has(RoleQuerier) {
			t.workers.add(node, hash)
		}
		if node.Roles.Has(RoleCompactor) || !hasCompactor {
			t.owners.add(node, hash)
		}
	}
}

// GetWriteShard returns the number of the newest writable placement, and the tenant's shard in it, in preference
// order. The shard is never empty.
func (r *Ring) GetWriteShard(tenant string) (placement uint64, preferenceOrder []Partition) {
	shard := r.getTenantShard(tenant)
	return shard.writePlacement, shard.writeShard
}

// GetReadSet returns the union of the tenant's shards in all live placements, sorted by ID.
func (r *Ring) GetReadSet(tenant string) []Partition {
	return r.getTenantShard(tenant).readSet
}

// IsInReadSet reports whether the tenant's queries read partition id.
func (r *Ring) IsInReadSet(tenant string, id model.PartitionID) bool {
	return slices.ContainsFunc(r.GetReadSet(tenant), func(partition Partition) bool { return partition.ID == id })
}

// GetWorkers returns the tenant's first count active queriers, in preference order.
func (r *Ring) GetWorkers(tenant string, count int) []Node {
	return r.lookups.workers.selectFirst(xxh3.HashString(tenant), count)
}

// GetFirstOwners returns the first count active compactors, in the order in which they are responsible for the
// background job key. Without an active compactor, every active node counts as one, so that retention continues.
func (r *Ring) GetFirstOwners(key string, count int) []Node {
	return r.lookups.owners.selectFirst(xxh3.HashString(key), count)
}

// GetStreamIndex maps a stream's hash to an index below partitionCount, the number of leading partitions of a shard
// that are in use. It is the jump consistent hash of Lamping and Veach: a stream that moves when partitionCount
// grows moves to an added partition.
func GetStreamIndex(streamHash uint64, partitionCount int) int {
	index := int64(0)
	for next := int64(0); next < int64(partitionCount); {
		index = next
		streamHash = streamHash*2862933555777941757 + 1
		next = (index + 1) << 31 / int64(streamHash>>33+1)
	}
	return int(index)
}

func (r *Ring) getTenantShard(tenant string) *tenantShard {
	hash := xxh3.HashString(tenant)
	slot := &r.lookups.shards[hash%shardCacheSize]
	if cached := slot.Load(); cached != nil && cached.tenant == tenant {
		return cached
	}
	shard := &tenantShard{tenant: tenant}
	for i := range r.Placements {
		placement := &r.Placements[i]
		partitions := r.lookups.placements[i].selectFirst(hash, placement.GetShardSize(tenant))
		if placement.Writable {
			shard.writePlacement, shard.writeShard = placement.Number, partitions
		}
		shard.readSet = append(shard.readSet, partitions...)
	}
	slices.SortFunc(shard.readSet, func(a, b Partition) int { return cmp.Compare(a.ID, b.ID) })
	shard.readSet = slices.Clip(slices.Compact(shard.readSet))
	if _, hasOwnSize := r.GetWritePlacement().ShardSizes[tenant]; hasOwnSize || len(shard.readSet) <= maxCachedReadSetSize {
		slot.Store(shard)
	}
	return shard
}

// candidates orders items by rendezvous hashing: adding or removing one keeps the relative order of the others.
type candidates[T any] struct {
	items  []T
	hashes []uint64
}

func (c *candidates[T]) add(item T, hash uint64) {
	c.items = append(c.items, item)
	c.hashes = append(c.hashes, hash)
}

// selectFirst returns the count items with the lowest scores for keyHash, lowest first.
func (c *candidates[T]) selectFirst(keyHash uint64, count int) []T {
	count = min(count, len(c.items))
	if count <= 0 {
		return nil
	}
	type scored struct {
		score uint64
		index int
	}
	best := make([]scored, 0, count+1)
	for index, hash := range c.hashes {
		score := mixBits(keyHash ^ hash)
		if len(best) == count && score >= best[count-1].score {
			continue
		}
		position, _ := slices.BinarySearchFunc(best, score, func(s scored, score uint64) int { return cmp.Compare(s.score, score) })
		best = slices.Insert(best, position, scored{score, index})
		best = best[:min(len(best), count)]
	}
	selected := make([]T, count)
	for i, s := range best {
		selected[i] = c.items[s.index]
	}
	return selected
}

// mixBits is the SplitMix64 finalizer, a bijection. Stored rings depend on its exact value.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
