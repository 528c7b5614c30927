package ring

import (
	"reflect"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// ErrNoRing means that the cluster has not formed yet.
var ErrNoRing = status.Errorf(status.Unavailable, "the cluster has no ring yet: it needs %d nodes with the ingester role", model.ReplicaCount)

// Edit returns the next version of r, with the changes that edit makes, or nil if it makes none. The state that edit
// receives already has the next version number.
func (r *Ring) Edit(edit func(*State) error) (*Ring, error) {
	next := r.Clone()
	next.Version++
	if err := edit(&next); err != nil {
		return nil, err
	}
	unedited := r.State
	unedited.Version++
	if reflect.DeepEqual(next, unedited) {
		return nil, nil
	}
	return New(next)
}

// SetNodeState changes the state of Nodes[index].
func (s *State) SetNodeState(index int, state NodeState) {
	if node := &s.Nodes[index]; node.State != state {
		node.State, node.StateVersion = state, s.Version
	}
}

// RemoveNode starts the graceful removal of a node. It refuses to leave too few ingesters, and to remove an absent node for
// which a recovery waits.
func (s *State) RemoveNode(id model.NodeID) error {
	index, found := s.FindNode(id)
	if !found {
		return newUnknownNodeError(id)
	}
	node := s.Nodes[index]
	if node.State != StateActive && node.State != StateDown {
		return nil
	}
	if s.Recovering && node.State == StateDown && node.MayHoldUnflushedData() {
		return status.Errorf(status.Conflict, "cannot remove node %q: the ring was rebuilt, and the node may hold unflushed lines; "+
			"start it, or run 'ringlog admin declare-lost --node %s'", id, id)
	}
	otherCount := 0
	for _, other := range s.Nodes {
		if other.ID != id && other.IsActiveIngester() {
			otherCount++
		}
	}
	if node.Roles.Has(RoleIngester) && otherCount < model.ReplicaCount {
		return status.Errorf(status.Conflict, "cannot remove node %q: %d active ingesters would remain, and the cluster needs %d",
			id, otherCount, model.ReplicaCount)
	}
	s.SetNodeState(index, StateLeaving)
	return nil
}

// DeclareNodeLost marks all replicas of a node as lost.
func (s *State) DeclareNodeLost(id model.NodeID) error {
	index, found := s.FindNode(id)
	if !found {
		return newUnknownNodeError(id)
	}
	s.SetNodeState(index, StateLost)
	for i, partition := range s.Partitions {
		if rank := partition.GetRank(id); rank >= 0 {
			s.Partitions[i].declareReplicaLost(rank)
		}
	}
	return nil
}

func (p *Partition) declareReplicaLost(rank int) {
	if !p.Lost[rank] {
		p.Lost[rank] = true
		p.Recovered = false
	}
}

// DeclarePartitionLost marks the replicas of a partition as lost, except those on reachableNodes.
func (s *State) DeclarePartitionLost(id model.PartitionID, reachableNodes ...model.NodeID) error {
	index, found := s.FindPartition(id)
	if !found {
		return status.Errorf(status.NotFound, "the ring has no partition %d", id)
	}
	partition := &s.Partitions[index]
	for rank, node := range partition.Replicas {
		if !slices.Contains(reachableNodes, node) {
			partition.declareReplicaLost(rank)
		}
	}
	if !slices.Contains(partition.Lost[:], true) {
		return status.Errorf(status.Conflict, "every replica of partition %d is reachable, so none is lost", id)
	}
	return nil
}

func newUnknownNodeError(id model.NodeID) error {
	return status.Errorf(status.NotFound, "the ring has no node %q", id)
}

// AddPlacement appends placement, numbered s.Version, with the given partitions. It assigns IDs to those with ID 0.
func (s *State) AddPlacement(placement Placement, partitions []Partition) {
	placement.Number = s.Version
	placement.Partitions = make([]model.PartitionID, len(partitions))
	for i, partition := range partitions {
		if partition.ID == 0 {
			partition.ID = max(s.NextPartitionID, 1)
			s.NextPartitionID = partition.ID + 1
			s.Partitions = append(s.Partitions, partition)
		}
		placement.Partitions[i] = partition.ID
	}
	s.Placements = append(s.Placements, placement)
}
