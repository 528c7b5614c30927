package plan

import (
	"cmp"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/placement"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
)

const (
	// requestWeight is the weight of sources that cost as much as a task without any.
	requestWeight = 1 << 20
	// recordGroupWeight is the unit in which the records of a partition are divided among their holders.
	recordGroupWeight = 64 << 20
)

// router chooses the nodes for the sources of one Scatter or Call. It is safe for concurrent use.
//
// Each source has a sequence of candidates, which begins with the node that has its bytes. The router takes the first one
// that is healthy and has not been late or failed, and else the first that has been so least often.
type router struct {
	config   *Config
	ring     *ring.Ring
	suspects *suspectFinder
	workers  func() placement.Workers
	// builders holds the nodes of ring by their placement keys.
	builders func() map[uint64]model.NodeID

	mutex sync.Mutex
	// penalties counts the late and failed tasks of each node that was considered.
	penalties map[model.NodeID]int
}

// unreachablePenalty exceeds the penalty of every reachable node.
const unreachablePenalty = maxAttempts + 1

func (q *Query) newRouter() *router {
	config := &q.coordinator.config
	current := config.Rings.Current()
	return &router{
		config: config, ring: current, suspects: q.coordinator.suspects, penalties: map[model.NodeID]int{},
		workers: sync.OnceValue(func() placement.Workers { return placement.GetWorkers(current, q.tenant) }),
		builders: sync.OnceValue(func() map[uint64]model.NodeID {
			builders := make(map[uint64]model.NodeID, len(current.Nodes))
			for index := range current.Nodes {
				builders[placement.GetNodeKey(current.Nodes[index].ID)] = current.Nodes[index].ID
			}
			return builders
		}),
	}
}

func (r *router) getPeer(id model.NodeID) (_ model.Peer, isListed bool) {
	if id == r.config.Self.ID {
		return r.config.Self, true
	}
	node, isListed := r.ring.GetNode(id)
	return node.GetPeer(), isListed
}

func (r *router) addPenalty(id model.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.penalties[id] = max(min(r.penalties[id]+1, maxAttempts), r.penalties[id])
}

func (r *router) isExcluded(id model.NodeID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.penalties[id] >= unreachablePenalty
}

// excludeIfUnreachable gives an unreachable node unreachablePenalty, and reports whether id has it.
func (r *router) excludeIfUnreachable(id model.NodeID) bool {
	if target, _ := r.getPeer(id); !r.config.Client.IsHealthy(target) {
		r.mutex.Lock()
		r.penalties[id] = unreachablePenalty
		r.mutex.Unlock()
	}
	return r.isExcluded(id)
}

// routeSources returns the node of each of the indexed sources. With a key, they all go to the worker for that key.
func (r *router) routeSources(sources []Source, indexes []int, key *uint64) map[model.NodeID][]int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if key != nil {
		return map[model.NodeID][]int{r.chooseNode(nil, key): indexes}
	}
	nodes := make([]model.NodeID, len(indexes))
	// nodeWeights has an element for each node with a task, which is the weight of its records.
	nodeWeights, partitionWeights := map[model.NodeID]int64{}, map[model.PartitionID]int64{}
	for position, index := range indexes {
		if source := sources[index]; source.Record != nil {
			partitionWeights[source.Record.Partition] += source.GetWeight()
		} else {
			nodes[position] = r.chooseSectionNode(source.Section)
			nodeWeights[nodes[position]] = 0
		}
	}
	routes, groups := map[model.NodeID][]int{}, map[holderSet]*recordGroup{}
	for position, index := range indexes {
		if record := sources[index].Record; record != nil {
			set := holderSet{partition: record.Partition}
			copy(set.holders[:], record.Holders)
			group := groups[set]
			if group == nil || group.weight >= recordGroupWeight {
				group = &recordGroup{node: r.chooseRecordNode(record, partitionWeights[record.Partition], nodeWeights)}
				groups[set] = group
			}
			group.weight += sources[index].GetWeight()
			nodeWeights[group.node] += sources[index].GetWeight()
			nodes[position] = group.node
		}
		routes[nodes[position]] = append(routes[nodes[position]], index)
	}
	return routes
}

type holderSet struct {
	partition model.PartitionID
	holders   [model.ReplicaCount]model.NodeID
}

// recordGroup is consecutive records of one holderSet.
type recordGroup struct {
	node   model.NodeID
	weight int64
}

func (r *router) chooseSectionNode(section *snapshot.Section) model.NodeID {
	var holders []model.NodeID
	if section.Object == nil {
		holders = slices.Insert(r.getReplicas(section.Partition), 0, section.Flusher)
	} else if section.Object.PlacementKey != 0 {
		holders = []model.NodeID{r.builders()[section.Object.PlacementKey]}
	}
	return r.chooseNode(slices.DeleteFunc(holders, func(id model.NodeID) bool { return id == "" }), new(xxh3.HashString(section.Key)))
}

// chooseRecordNode prefers the holder with the fewest full groups, and then the one that answered the listing first, so the
// scan avoids a busy node. If the records of the partition are not worth a request, it prefers a holder that has a task.
func (r *router) chooseRecordNode(record *quorum.ListedRecord, partitionWeight int64, nodeWeights map[model.NodeID]int64) model.NodeID {
	getCost := func(id model.NodeID) int64 {
		weight, hasTask := nodeWeights[id]
		if !hasTask && partitionWeight <= requestWeight {
			return 1
		}
		return weight / recordGroupWeight
	}
	holders := slices.SortedStableFunc(slices.Values(record.Holders), func(a, b model.NodeID) int { return cmp.Compare(getCost(a), getCost(b)) })
	// The replica whose listing was not awaited usually has the record too.
	return r.chooseNode(append(holders, r.getReplicas(record.Partition)...), nil)
}

func (r *router) getReplicas(id model.PartitionID) []model.NodeID {
	if partition, exists := r.ring.GetPartition(id); exists {
		return partition.Replicas[:]
	}
	return nil
}

// chooseNode chooses among replicas and, unless key is nil, the workers for key and this node. It requires r.mutex.
func (r *router) chooseNode(replicas []model.NodeID, key *uint64) model.NodeID {
	for maxPenalty := 0; ; maxPenalty++ {
		isEligible := func(id model.NodeID) bool { return r.getPenalty(id) <= maxPenalty }
		if index := slices.IndexFunc(replicas, isEligible); index >= 0 {
			return replicas[index]
		}
		if key == nil {
			continue
		}
		workers := r.workers()
		if index := workers.FindFirst(*key, func(index int) bool { return isEligible(workers.Nodes[index].ID) }); index >= 0 {
			return workers.Nodes[index].ID
		}
		if isEligible(r.config.Self.ID) {
			return r.config.Self.ID
		}
	}
}

func (r *router) getPenalty(id model.NodeID) int {
	penalty, isKnown := r.penalties[id]
	if !isKnown {
		target, isListed := r.getPeer(id)
		if !isListed || r.suspects.isSilent(id) || r.config.Peers.GetCondition(target) == peer.Unreachable {
			penalty = unreachablePenalty
		}
		r.penalties[id] = penalty
	}
	return penalty
}
