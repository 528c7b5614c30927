package ring

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/version"
)

// MinShardSize is the smallest shard. It lets MinShardSize-1 partitions miss a ring version without hiding that
// version from any querier (I2).
const MinShardSize = 3

// Partition is a fixed set of three replicas. To replace one, a new partition takes over the token.
type Partition struct {
	ID model.PartitionID `json:"id"`
	// Token determines the partition's position in each tenant's preference order. It is unique in a placement.
	Token uint32 `json:"token"`
	// Replicas is in rank order.
	Replicas [model.ReplicaCount]model.NodeID `json:"replicas"`
	// Generations holds the nodes' generations when the partition was created. A replica that still has that
	// generation has seen the partition's whole history and needs no catch-up.
	Generations [model.ReplicaCount]uint64 `json:"generations"`
	// Lost marks the replicas whose data an operator declared lost. Their peers need not wait for them.
	Lost [model.ReplicaCount]bool `json:"lost,omitzero"`
	// Recovered is set in a lost partition once the level-0 objects that it had at the latest declaration are published.
	// SurvivorGeneration is the generation of the survivor's node that started before that publication. A later one may
	// lack the notices of objects that were flushed since, so it needs another publication.
	Recovered          bool   `json:"recovered,omitzero"`
	SurvivorGeneration uint64 `json:"survivor_generation,omitzero"`
}

// GetRank returns the index of node in Replicas, or -1.
func (p Partition) GetRank(node model.NodeID) int {
	return slices.Index(p.Replicas[:], node)
}

// IsLost reports whether too many replicas were declared lost to form a quorum.
func (p Partition) IsLost() bool {
	remaining := 0
	for _, lost := range p.Lost {
		if !lost {
			remaining++
		}
	}
	return remaining < model.QuorumSize
}

// GetSurvivorRank returns the rank of the replica of a lost partition that is not lost, or -1.
func (p Partition) GetSurvivorRank() int { return slices.Index(p.Lost[:], false) }

// Placement maps tenants to partitions. Only Writable and FencedAt change after it is added.
type Placement struct {
	// Number is the ring version that added the placement.
	Number uint64 `json:"number"`
	// Writable is set once every querier is certain to learn of the placement.
	Writable bool `json:"writable"`
	// FencedAt is the ring version that raised the fence above Number, or 0.
	FencedAt uint64 `json:"fenced_at,omitzero"`
	// Partitions is in token order.
	Partitions       []model.PartitionID `json:"partitions"`
	DefaultShardSize int                 `json:"default_shard_size"`
	// ShardSizes holds the tenants whose shard size is not DefaultShardSize.
	ShardSizes map[string]int `json:"shard_sizes,omitempty"`
}

// GetShardSize returns the number of partitions in the shard of tenant.
func (p *Placement) GetShardSize(tenant string) int {
	return min(cmp.Or(p.ShardSizes[tenant], p.DefaultShardSize), len(p.Partitions))
}

// State is the stored content of a ring.
type State struct {
	ClusterID string `json:"cluster_id"`
	// Version increases by one with each write.
	Version uint64 `json:"version"`
	// ClusterVersion never decreases. It is 0 in a ring of format 1; see GetClusterVersion.
	ClusterVersion version.Cluster `json:"cluster_version,omitzero"`
	PendingUpgrade PendingUpgrade  `json:"pending_upgrade,omitzero"`
	// Fence makes replicas refuse records whose placement number is lower.
	Fence uint64 `json:"fence"`
	// PublishedThrough is the latest timestamp that the replicas of any retired placement had published.
	PublishedThrough int64 `json:"published_through"`
	// FuturePublishedThrough holds the later bounds of tenants that had published future timestamps, so that the recent
	// queries of the others need no manifest.
	FuturePublishedThrough map[string]int64  `json:"future_published_through,omitempty"`
	NextPartitionID        model.PartitionID `json:"next_partition_id"`
	// GenerationFloor is set by a repair. It exceeds every generation that was used before, so a node whose generation
	// is below it may replace its missing or old registration.
	GenerationFloor uint64 `json:"generation_floor,omitzero"`
	// ManifestEpoch is the last version that AdvanceVersion wrote. Queries use no copy of a manifest from an earlier epoch.
	ManifestEpoch uint64 `json:"manifest_epoch,omitzero"`
	// Recovering is set from Rebuild until the data of the forgotten partitions is published.
	Recovering bool `json:"recovering,omitzero"`
	// TimeCorrections is oldest first. The first one also stands for those that no longer fit.
	TimeCorrections []TimeCorrection `json:"time_corrections,omitempty"`
	// Nodes is sorted by ID. It includes nodes that are down or were removed.
	Nodes []Node `json:"nodes"`
	// Partitions is sorted by ID and holds the partitions of all Placements.
	Partitions []Partition `json:"partitions"`
	// Placements holds the live placements, oldest first. The oldest one is writable.
	Placements []Placement `json:"placements"`
}

// Clone returns a copy of s that shares no memory with it.
func (s *State) Clone() State {
	clone := *s
	clone.FuturePublishedThrough = maps.Clone(s.FuturePublishedThrough)
	clone.TimeCorrections = slices.Clone(s.TimeCorrections)
	clone.Nodes = slices.Clone(s.Nodes)
	clone.Partitions = slices.Clone(s.Partitions)
	clone.Placements = slices.Clone(s.Placements)
	for i, placement := range s.Placements {
		clone.Placements[i].Partitions = slices.Clone(placement.Partitions)
		clone.Placements[i].ShardSizes = maps.Clone(placement.ShardSizes)
	}
	return clone
}

// GetPublishedThrough returns the latest timestamp of tenant that the replicas of any retired placement had published.
func (s *State) GetPublishedThrough(tenant string) int64 {
	return max(s.PublishedThrough, s.FuturePublishedThrough[tenant])
}

// FindNode returns the index at which Nodes holds id, or would hold it.
func (s *State) FindNode(id model.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(s.Nodes, id, func(node Node, id model.NodeID) int { return cmp.Compare(node.ID, id) })
}

// FindPartition returns the index at which Partitions holds id, or would hold it.
func (s *State) FindPartition(id model.PartitionID) (index int, found bool) {
	return slices.BinarySearchFunc(s.Partitions, id, func(partition Partition, id model.PartitionID) int {
		return cmp.Compare(partition.ID, id)
	})
}

// GetNode returns the node named id, in any state.
func (s *State) GetNode(id model.NodeID) (Node, bool) {
	if index, found := s.FindNode(id); found {
		return s.Nodes[index], true
	}
	return Node{}, false
}

// GetPartition returns the partition named id, if a live placement includes it.
func (s *State) GetPartition(id model.PartitionID) (Partition, bool) {
	if index, found := s.FindPartition(id); found {
		return s.Partitions[index], true
	}
	return Partition{}, false
}

// GetGenerations returns the latest generation of the node of each replica of partition, by rank.
func (s *State) GetGenerations(partition Partition) (generations [model.ReplicaCount]uint64) {
	for rank, id := range partition.Replicas {
		node, _ := s.GetNode(id)
		generations[rank] = node.Generation
	}
	return generations
}

// GetPlacementPartitions returns the partitions of placement, in token order.
func (s *State) GetPlacementPartitions(placement *Placement) []Partition {
	partitions := make([]Partition, len(placement.Partitions))
	for i, id := range placement.Partitions {
		partitions[i], _ = s.GetPartition(id)
	}
	return partitions
}

// GetWritePlacement returns the newest writable placement.
func (s *State) GetWritePlacement() *Placement {
	index := len(s.Placements) - 1
	for !s.Placements[index].Writable {
		index--
	}
	return &s.Placements[index]
}

// Ring is an immutable, validated snapshot. It is safe for concurrent use. Callers must not modify its fields or the
// slices that its methods return.
type Ring struct {
	State
	nodePartitions map[model.NodeID][]Partition
	lookups        lookupTables
}

// New validates state and indexes it. The ring takes ownership of state.
func New(state State) (*Ring, error) {
	if err := state.validate(); err != nil {
		return nil, fmt.Errorf("ring version %d is invalid: %w", state.Version, err)
	}
	r := &Ring{State: state, nodePartitions: make(map[model.NodeID][]Partition, len(state.Nodes))}
	for _, partition := range state.Partitions {
		for _, id := range partition.Replicas {
			r.nodePartitions[id] = append(r.nodePartitions[id], partition)
		}
	}
	r.lookups.build(&r.State)
	return r, nil
}

// GetNodePartitions returns the live partitions of which node is a replica, sorted by ID.
func (r *Ring) GetNodePartitions(node model.NodeID) []Partition {
	return r.nodePartitions[node]
}

// GetServingNodes returns the nodes that are active or leaving, sorted by ID.
func (r *Ring) GetServingNodes() []Node {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(node Node) bool { return !node.IsServing() })
}
