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

// Source is either a section or a record.
type Source struct {
	Section *snapshot.Section
	Record  *quorum.ListedRecord
}

// SourceKey identifies a source across snapshots.
type SourceKey struct {
	objectKey string
	record    quorum.RecordKey
}

// ListSources returns the records of listed, and then its sections.
func ListSources(listed *snapshot.Snapshot) []Source {
	sources := make([]Source, 0, len(listed.Records)+len(listed.Sections))
	for _, record := range listed.Records {
		sources = append(sources, Source{Record: record})
	}
	for _, section := range listed.Sections {
		sources = append(sources, Source{Section: section})
	}
	return sources
}

// GetKey returns the identity of s.
func (s Source) GetKey() SourceKey {
	if s.Record != nil {
		return SourceKey{record: s.Record.GetKey()}
	}
	return SourceKey{objectKey: s.Section.Key}
}

// IsChecked reports whether s is a checked object.
func (s Source) IsChecked() bool {
	return s.Section != nil && s.Section.Object != nil && s.Section.Object.IsChecked
}

// GetTimeRange returns the bounds of the timestamps of s.
func (s Source) GetTimeRange() model.TimeRange {
	if s.Record != nil {
		return s.Record.TimeRange
	}
	return s.Section.Summary.TimeRange
}

// entryWeight stands for the cost of an entry without its line, and minSectionWeight for that of opening a section.
const (
	entryWeight      = 64
	minSectionWeight = 1 << 20
)

// GetWeight returns the uncompressed bytes whose scan costs as much as that of s.
func (s Source) GetWeight() int64 {
	if s.Record != nil {
		return s.Record.RawBytes + s.Record.EntryCount*entryWeight
	}
	return max(s.Section.Summary.RawBytes+s.Section.Summary.EntryCount*entryWeight, minSectionWeight)
}

// router chooses the nodes for the sources of one Scatter or Call. It is safe for concurrent use.
//
// Each source has a sequence of candidates, which begins with the node that has its bytes. The router takes the first one
// that is healthy and has not been late or failed, and else the first that has been so least often.
type router struct {
	config  *Config
	ring    *ring.Ring
	workers func() placement.Workers
	// prefersSelf is set in a partition task, whose coordinator has chosen this node for the records.
	prefersSelf bool

	mutex sync.Mutex
	// penalties counts the late and failed tasks of each node that was considered.
	penalties map[model.NodeID]int
	// hasRepeatedTask is set once a task was late or has failed.
	hasRepeatedTask bool
	// substitutes holds the nodes that got sections of an avoided one.
	substitutes []model.NodeID
	// loads holds the level of each node that was considered, as of that moment.
	loads          map[model.NodeID]loadLevel
	hasAvoidedNode bool
}

// loadLevel orders the holders of a record. An object leaves its cache only for a node with levelAvoided.
type loadLevel int

const (
	levelNormal loadLevel = iota
	levelBusy
	levelAvoided
)

// unreachablePenalty exceeds the penalty of every reachable node.
const unreachablePenalty = maxAttempts + 1

func (q *Query) newRouter() *router {
	config := &q.coordinator.config
	current := config.Rings.Current()
	return &router{
		config: config, ring: current, prefersSelf: q.partition != nil,
		penalties: map[model.NodeID]int{}, loads: map[model.NodeID]loadLevel{},
		workers: sync.OnceValue(func() placement.Workers { return placement.GetWorkers(current, q.tenant) }),
	}
}

// CountWorkers returns the number of nodes among which the tenant's objects are divided.
func (q *Query) CountWorkers() int { return len(q.newRouter().workers().Nodes) }

// getPeer returns the process that answers listings for node id. If another one has taken over this node's ID, that is
// the other one.
func (r *router) getPeer(id model.NodeID) (_ model.Peer, isListed bool) {
	node, isListed := r.ring.GetNode(id)
	if id == r.config.Self.ID && (!isListed || node.GetPeer() == r.config.Self || r.config.Peers.GetCondition(node.GetPeer()) == peer.Unreachable) {
		return r.config.Self, true
	}
	return node.GetPeer(), isListed
}

// addPenalty records a late or failed task. It spares the first attempt of a substitute, which may only have waited for the bucket.
// The next one divides that task among the nodes that have the bytes, even if they are avoided.
func (r *router) addPenalty(id model.NodeID, isFirstAttempt bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasRepeatedTask = true
	if !isFirstAttempt || !slices.Contains(r.substitutes, id) {
		r.penalties[id] = max(min(r.penalties[id]+1, maxAttempts), r.penalties[id])
	}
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
func (r *router) routeSources(sources []Source, indexes []int, key *uint64, placementKeys []uint64) map[model.NodeID][]int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if key != nil {
		return map[model.NodeID][]int{r.chooseNode(nil, key): indexes}
	}
	nodes, weights := make([]model.NodeID, len(indexes)), map[model.NodeID]int64{}
	for position, index := range indexes {
		if placementKeys != nil {
			nodes[position] = r.chooseNode(nil, &placementKeys[index])
		} else if section := sources[index].Section; section != nil {
			nodes[position] = r.chooseSectionNode(section)
			if section.Object == nil {
				weights[nodes[position]] += section.Summary.RawBytes
			}
		}
	}
	routes, holderChoices := map[model.NodeID][]int{}, map[holderSet]model.NodeID{}
	// A listing has runs of about a thousand records with the same holders.
	var previous *quorum.ListedRecord
	for position, index := range indexes {
		record := sources[index].Record
		if record != nil && previous != nil && record.Partition == previous.Partition && slices.Equal(record.Holders, previous.Holders) {
			nodes[position] = nodes[position-1]
		} else if record != nil {
			set := holderSet{partition: record.Partition}
			copy(set.holders[:], record.Holders)
			if holderChoices[set] == "" {
				holderChoices[set] = r.chooseRecordNode(record, weights)
			}
			nodes[position] = holderChoices[set]
		}
		routes[nodes[position]], previous = append(routes[nodes[position]], index), record
	}
	return routes
}

type holderSet struct {
	partition model.PartitionID
	holders   [model.ReplicaCount]model.NodeID
}

func (r *router) chooseSectionNode(section *snapshot.Section) model.NodeID {
	if section.Object != nil {
		workers := r.workers()
		index := workers.FindPreferred(section.Object.GetPlacementKey, &section.FirstWorker)
		if index >= 0 && r.isWorkerEligible(index) {
			return workers.Nodes[index].ID
		}
		return r.chooseNode(nil, new(section.Object.GetPlacementKey()))
	}
	replicas := r.getReplicas(section.Partition)
	if section.Flusher != "" {
		replicas = slices.Insert(replicas, 0, section.Flusher)
	}
	return r.chooseNode(replicas, new(xxh3.HashString(section.Key)))
}

// isWorkerEligible reports whether a worker gets the objects that prefer it. It requires r.mutex.
func (r *router) isWorkerEligible(index int) bool {
	id := r.workers().Nodes[index].ID
	return r.getPenalty(id) == 0 && r.getLoadLevel(id) < levelAvoided
}

// chooseRecordNode prefers the least loaded holder, and then the one with the least level-0 data to scan. If that is little, it
// is the first one, so that a small search sends one request for each partition.
func (r *router) chooseRecordNode(record *quorum.ListedRecord, level0Weights map[model.NodeID]int64) model.NodeID {
	if self := r.config.Self.ID; r.prefersSelf && r.getPenalty(self) == 0 && slices.Contains(record.Holders, self) {
		return self
	}
	minLevel := levelNormal
	if record.ID.IsLargeTenantObject() {
		// Each holder that is chosen decompresses and caches the record, and partition tasks do so on the first one. The
		// weights change with each phase and each flush, and in a burst so does whether a node is busy.
		level0Weights, minLevel = nil, levelBusy
	}
	holders := slices.SortedStableFunc(slices.Values(record.Holders), func(a, b model.NodeID) int {
		return cmp.Or(cmp.Compare(max(r.getLoadLevel(a), minLevel), max(r.getLoadLevel(b), minLevel)),
			cmp.Compare(level0Weights[a]/DefaultMinBatchWeight, level0Weights[b]/DefaultMinBatchWeight))
	})
	// A replica that was not asked for the listing usually has the record too.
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
	chosen := r.findEligibleNode(replicas, key)
	if key == nil || !r.hasAvoidedNode {
		return chosen
	}
	switch first := r.getFirstCandidate(replicas, *key); {
	case first == chosen || r.getPenalty(first) > 0:
	case r.hasRepeatedTask:
		return first
	case !slices.Contains(r.substitutes, chosen):
		r.substitutes = append(r.substitutes, chosen)
	}
	return chosen
}

func (r *router) findEligibleNode(replicas []model.NodeID, key *uint64) model.NodeID {
	for maxPenalty := 0; ; maxPenalty++ {
		isEligible := func(id model.NodeID) bool {
			return r.getPenalty(id) <= maxPenalty && (key == nil || maxPenalty > 0 || r.getLoadLevel(id) < levelAvoided)
		}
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

func (r *router) getFirstCandidate(replicas []model.NodeID, key uint64) model.NodeID {
	if len(replicas) > 0 {
		return replicas[0]
	}
	if index := r.workers().FindFirst(key, func(int) bool { return true }); index >= 0 {
		return r.workers().Nodes[index].ID
	}
	return r.config.Self.ID
}

// getLoadLevel requires r.mutex.
func (r *router) getLoadLevel(id model.NodeID) loadLevel {
	level, isKnown := r.loads[id]
	if !isKnown {
		if target, _ := r.getPeer(id); r.config.Peers.GetCondition(target) >= peer.Avoided {
			level, r.hasAvoidedNode = levelAvoided, true
		} else if r.config.Peers.GetLoad(target).IsBusy {
			level = levelBusy
		}
		r.loads[id] = level
	}
	return level
}

func (r *router) getPenalty(id model.NodeID) int {
	penalty, isKnown := r.penalties[id]
	if !isKnown {
		target, isListed := r.getPeer(id)
		if !isListed || r.config.Peers.GetCondition(target) == peer.Unreachable {
			penalty = unreachablePenalty
		}
		r.penalties[id] = penalty
	}
	return penalty
}
