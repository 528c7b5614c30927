// Package placement says which nodes build, cache and search a tenant's objects.
//
// The nodes of an object follow from its placement key and the ring alone, so the builder of a part and every coordinator
// agree on them without a directory. Two nodes with different rings may disagree, which costs a read from the bucket.
package placement

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/version"
)

// A tenant has workersPerPartition workers for each partition of its shard, so that they grow with its data.
const (
	minWorkerCount      = 8
	workersPerPartition = 3
)

// flusherWorkersFeature keeps two releases from searching the same objects on different nodes.
var flusherWorkersFeature = version.Feature{Name: "flushers among the workers", Version: 3}

// Workers is a tenant's shuffle shard of queriers. It orders them for each key by rendezvous hashing, so the keys of a
// node that fails or leaves spread over all others, and no other key moves.
type Workers struct {
	Nodes  []ring.Node
	hashes []uint64
	// digest identifies Nodes and their order. Its low bits are 0.
	digest uint64
}

// GetWorkers returns the tenant's workers. There are none if current is nil or has no active querier.
func GetWorkers(current *ring.Ring, tenant string) Workers {
	if current == nil {
		return Workers{}
	}
	_, shard := current.GetWriteShard(tenant)
	workers := Workers{Nodes: current.GetWorkers(tenant, max(minWorkerCount, workersPerPartition*len(shard)))}
	if current.GetClusterVersion() >= flusherWorkersFeature.Version {
		includeFlushers(workers.Nodes, current, shard)
	}
	for _, node := range workers.Nodes {
		workers.hashes = append(workers.hashes, xxh3.HashString(string(node.ID)))
		workers.digest = xxh3.HashStringSeed(string(node.ID), workers.digest) &^ workerIndexMask
	}
	return workers
}

// includeFlushers replaces the last of nodes by those first-ranked replicas of shard that nodes lacks. Such a replica encodes the
// tenant's slices, so as their worker it has them cached without a read of the bucket.
func includeFlushers(nodes []ring.Node, current *ring.Ring, shard []ring.Partition) {
	isMissing := make(map[model.NodeID]bool, len(shard))
	for _, partition := range shard {
		isMissing[partition.Replicas[0]] = true
	}
	var replaceable []int
	for index, node := range nodes {
		if !isMissing[node.ID] {
			replaceable = append(replaceable, index)
		}
		delete(isMissing, node.ID)
	}
	for _, partition := range shard {
		if id := partition.Replicas[0]; isMissing[id] && len(replaceable) > 0 {
			if node, _ := current.GetNode(id); node.State == ring.StateActive && node.Roles.Has(ring.RoleQuerier) {
				nodes[replaceable[len(replaceable)-1]], replaceable = node, replaceable[:len(replaceable)-1]
			}
			delete(isMissing, id)
		}
	}
}

// GetNodes returns the first count workers for key.
func (w Workers) GetNodes(key uint64, count int) []ring.Node {
	indexes := make([]int, len(w.Nodes))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(w.getScore(b, key), w.getScore(a, key)) })
	nodes := make([]ring.Node, min(count, len(indexes)))
	for rank := range nodes {
		nodes[rank] = w.Nodes[indexes[rank]]
	}
	return nodes
}

// FindFirst returns the index in Nodes of the first worker for key that isEligible accepts, or -1.
func (w Workers) FindFirst(key uint64, isEligible func(index int) bool) int {
	first := -1
	var bestScore uint64
	for index := range w.Nodes {
		if score := w.getScore(index, key); score >= bestScore && isEligible(index) {
			first = index
			bestScore = score
		}
	}
	return first
}

// workerIndexMask selects the bits of a memo that hold an index in Workers.Nodes. The others hold Workers.digest.
const workerIndexMask = 1<<20 - 1

// FindPreferred is FindFirst among all workers for the result of getKey. It keeps its result in memo, which is initially
// 0 and serves one key, until the workers change.
func (w Workers) FindPreferred(getKey func() uint64, memo *atomic.Uint64) int {
	if known := memo.Load() ^ w.digest; known < uint64(len(w.Nodes)) {
		return int(known)
	}
	index := w.FindFirst(getKey(), func(int) bool { return true })
	memo.Store(w.digest | uint64(index)&workerIndexMask)
	return index
}

// getScore applies the finalizer of SplitMix64. A search computes a score for each pair of an object and a worker.
func (w Workers) getScore(index int, key uint64) uint64 {
	score := w.hashes[index] ^ key
	score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
	score = (score ^ score>>27) * 0x94d049bb133111eb
	return score ^ score>>31
}
