package querier

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/ring"
	"ringlog/internal/sched"
)

const (
	// A tenant has workersPerPartition workers for each partition of its shard, so that they grow with its data.
	minWorkerCount      = 8
	workersPerPartition = 2
	// A shard of at least minWideShardSize partitions is wide. The workers outside it hold the tenant's caches if there
	// are minCachingWorkerCount of them, and one for each maxWorkersPerCachingWorker workers.
	minWideShardSize           = 8
	minCachingWorkerCount      = 6
	maxWorkersPerCachingWorker = 4
	// tasksPerWorker is the number of one query's tasks in flight for each worker, to overlap reads with scans.
	tasksPerWorker = 4
	// maxTasksInFlight bounds the unmerged results of one query.
	maxTasksInFlight = 256
	// localWorker is the worker index of the coordinator.
	localWorker = -1
)

// workerSet is a tenant's shuffle shard of workers.
type workerSet struct {
	workers []ring.Node
	// The first cachingCount workers are those that getPreferredWorker returns. The others only share large scans.
	cachingCount int
	// avoidsShard is set if no caching worker stores the tenant's records.
	avoidsShard bool
}

// getWorkers returns the tenant's workers. A burst saturates the nodes of the tenant's shard just when the tenant
// searches, so if the shard is wide and enough other nodes exist, those come first and hold the caches.
func (q *Querier) getWorkers(tenant string) workerSet {
	current := q.config.Rings.Current()
	if current == nil {
		return workerSet{}
	}
	_, shard := current.GetWriteShard(tenant)
	count := max(minWorkerCount, workersPerPartition*len(shard))
	if len(shard) >= minWideShardSize {
		isReplica := map[model.NodeID]bool{}
		for _, partition := range shard {
			for _, id := range partition.Replicas {
				isReplica[id] = true
			}
		}
		var others, replicas []ring.Node
		for _, node := range current.GetWorkers(tenant, count+len(isReplica)) {
			if isReplica[node.ID] {
				replicas = append(replicas, node)
			} else {
				others = append(others, node)
			}
		}
		if len(others) >= max(minCachingWorkerCount, count/maxWorkersPerCachingWorker) {
			workers := slices.Concat(others, replicas)
			return workerSet{workers[:min(count, len(workers))], min(count, len(others)), true}
		}
	}
	workers := current.GetWorkers(tenant, count)
	return workerSet{workers: workers, cachingCount: len(workers)}
}

// getPreferredWorker returns the index of the worker that caches the data named key. It uses rendezvous hashing, so a
// worker that joins or leaves the set moves only its own share of the keys.
func (s *workerSet) getPreferredWorker(key string, sequence uint64) int {
	keyHash, preferred := xxh3.HashStringSeed(key, sequence), localWorker
	var bestScore uint64
	for index := range s.cachingCount {
		if score := xxh3.HashStringSeed(string(s.workers[index].ID), keyHash); score >= bestScore {
			preferred, bestScore = index, score
		}
	}
	return preferred
}

// getCandidates returns the nodes to try for a task that prefers worker: that one, the next, and the coordinator.
func (q *query) getCandidates(worker int) []ring.Node {
	self := ring.Node{ID: q.config.NodeID}
	if worker == localWorker {
		return []ring.Node{self}
	}
	candidates := []ring.Node{q.workers[worker]}
	if q.cachingCount > 1 {
		candidates = append(candidates, q.workers[(worker+1)%q.cachingCount])
	}
	if !slices.ContainsFunc(candidates, func(node ring.Node) bool { return node.ID == self.ID }) {
		candidates = append(candidates, self)
	}
	return candidates
}

// newTaskGroup returns a group whose Go method blocks while the query has enough tasks in flight.
func (q *query) newTaskGroup(ctx context.Context) (recovery.Group, context.Context) {
	group, groupContext := recovery.NewGroup(ctx)
	group.SetLimit(q.getTaskLimit())
	return group, groupContext
}

func (q *query) getTaskLimit() int {
	return min(max(tasksPerWorker*len(q.workers), 2*sched.GetCoreCount()), maxTasksInFlight)
}

// batch is the items of one task.
type batch[Group comparable, Item any] struct {
	group  Group
	items  []Item
	weight int64
}

// makeBatches divides items into batches of one group each, of at most maxWeight unless one item is heavier. The
// batches, and the items in each, keep the order of items.
func makeBatches[Group comparable, Item any](
	items []Item, maxWeight int64, describe func(Item) (group Group, weight int64),
) []*batch[Group, Item] {
	var batches []*batch[Group, Item]
	open := map[Group]*batch[Group, Item]{}
	for _, item := range items {
		group, weight := describe(item)
		current := open[group]
		if current == nil || current.weight+weight > maxWeight {
			current = &batch[Group, Item]{group: group}
			open[group], batches = current, append(batches, current)
		}
		current.items, current.weight = append(current.items, item), current.weight+weight
	}
	return batches
}
