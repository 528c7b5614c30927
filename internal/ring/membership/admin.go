package membership

import (
	"context"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// ClusterStatus is an operator's view of the ring.
type ClusterStatus struct {
	// State is the stored ring. Nodes and Partitions are parallel to its fields of those names, and replace them in JSON.
	ring.State
	// Controller is empty if the lease is free or the bucket is unreachable.
	Controller model.NodeID      `json:"controller"`
	Nodes      []NodeStatus      `json:"nodes"`
	Partitions []PartitionStatus `json:"partitions"`
	// BucketError says why this node could not read the ring from the bucket, or is empty.
	BucketError string `json:"bucket_error,omitzero"`
}

// FindNode returns the index of the node named id in Nodes.
func (c *ClusterStatus) FindNode(id model.NodeID) (index int, found bool) {
	index = slices.IndexFunc(c.Nodes, func(node NodeStatus) bool { return node.ID == id })
	return index, index >= 0
}

// NodeHealth is what a node measures about itself for an operator.
type NodeHealth struct {
	// Ready is the result of the node's readiness endpoint.
	Ready          bool   `json:"ready" cbor:"1,keyasint"`
	NotReadyReason string `json:"not_ready_reason,omitzero" cbor:"2,keyasint"`
	// CPULoad is the present utilization of CPUCount cores, from 0 to 1.
	CPULoad          float64 `json:"cpu_load" cbor:"3,keyasint"`
	CPUCount         int     `json:"cpu_count" cbor:"4,keyasint"`
	MemoryBytes      int64   `json:"memory_bytes" cbor:"5,keyasint"`
	MemoryLimitBytes int64   `json:"memory_limit_bytes" cbor:"6,keyasint"`
	// AcceptedBytes and RefusedBytes count the pushes that the node has distributed since its start.
	AcceptedBytes int64 `json:"accepted_bytes" cbor:"7,keyasint,omitzero" since:"3"`
	RefusedBytes  int64 `json:"refused_bytes" cbor:"8,keyasint,omitzero" since:"3"`
}

// NodeStatus is a node's ring entry, and what the node reported.
type NodeStatus struct {
	ring.Node
	NodeHealth
	// Reachable is false, without a poll, for a node that is neither serving nor a replica.
	Reachable    bool   `json:"reachable"`
	RingVersion  uint64 `json:"ring_version"`
	ReplicaCount int    `json:"replica_count"`
	BacklogBytes int64  `json:"backlog_bytes"`
}

// PartitionStatus is a partition's ring entry, and what its replicas reported.
type PartitionStatus struct {
	ring.Partition
	// Ready and InSync are indexed by rank.
	InSync    [model.ReplicaCount]bool `json:"in_sync"`
	Ready     [model.ReplicaCount]bool `json:"ready"`
	HasQuorum bool                     `json:"has_quorum"`
	// Draining means that the partition is not in the newest placement.
	Draining bool `json:"draining"`
}

// GetStatus polls every node. If the bucket is unreachable, it describes this node's last ring.
func (s *Service) GetStatus(ctx context.Context) (ClusterStatus, error) {
	bucketContext, cancel := context.WithTimeout(ctx, rpcTimeout)
	defer cancel()
	lease, err := ring.ReadLease(bucketContext, s.config.Bucket)
	if err == nil {
		err = s.Refresh(bucketContext)
	}
	if err != nil {
		s.logFailure(ctx, "the ring status may be out of date", err)
	}
	r := s.Current()
	if r == nil {
		return ClusterStatus{}, ring.ErrNoRing
	}
	view := ClusterStatus{State: r.State, Controller: lease.Holder.ID}
	if err != nil {
		view.BucketError = err.Error()
	}
	view.Nodes, view.Partitions = s.pollCluster(ctx, r)
	s.collectHealth(ctx, view.Nodes)
	return view, nil
}

// collectHealth sets the NodeHealth of each reachable node.
func (s *Service) collectHealth(ctx context.Context, nodes []NodeStatus) {
	callEach(ctx, len(nodes), rpcTimeout, func(ctx context.Context, i int) {
		if !nodes[i].Reachable {
			return
		}
		health, err := transport.CallTyped[struct{}, NodeHealth](ctx, s.config.Client, nodes[i].GetPeer(), transport.MethodNodeHealth, struct{}{})
		if err != nil {
			health = NodeHealth{NotReadyReason: err.Error()}
		}
		nodes[i].NodeHealth = health
	})
}

// pollCluster returns statuses that are parallel to r.Nodes and r.Partitions.
func (s *Service) pollCluster(ctx context.Context, r *ring.Ring) ([]NodeStatus, []PartitionStatus) {
	var targets []ring.Node
	nodes := make([]NodeStatus, len(r.Nodes))
	for i, node := range r.Nodes {
		nodes[i] = NodeStatus{Node: node, ReplicaCount: len(r.GetNodePartitions(node.ID))}
		if node.IsServing() || nodes[i].ReplicaCount > 0 {
			targets = append(targets, node)
		}
	}
	partitions := make([]PartitionStatus, len(r.Partitions))
	for i, partition := range r.Partitions {
		partitions[i] = PartitionStatus{Partition: partition, Draining: true}
	}
	for _, id := range r.Placements[len(r.Placements)-1].Partitions {
		index, _ := r.FindPartition(id)
		partitions[index].Draining = false
	}
	readyCounts := make([]int, len(partitions))
	for _, reply := range s.pollNodes(ctx, targets, r.Version) {
		nodeIndex, _ := r.FindNode(reply.Node.ID)
		node := &nodes[nodeIndex]
		node.Reachable, node.RingVersion = true, reply.RingVersion
		for _, replica := range reply.Replicas {
			node.BacklogBytes += replica.BacklogBytes
			index, found := r.FindPartition(replica.Partition)
			if !found || !replica.Ready {
				continue
			}
			if rank := partitions[index].GetRank(node.ID); rank >= 0 && !partitions[index].Lost[rank] {
				readyCounts[index]++
				partitions[index].InSync[rank] = replica.IsInSync
				partitions[index].Ready[rank], partitions[index].HasQuorum = true, readyCounts[index] >= model.QuorumSize
			}
		}
	}
	return nodes, partitions
}

// RemoveNode starts the graceful removal of all nodes in ids, or of none. A node may be stopped once its state is ring.StateRemoved.
func (s *Service) RemoveNode(ctx context.Context, ids ...model.NodeID) error {
	return s.editRing(ctx, func(state *ring.State) error {
		var lastIngester model.NodeID
		for _, id := range ids {
			if node, _ := state.GetNode(id); node.IsActiveIngester() {
				lastIngester = id
			}
			if err := state.RemoveNode(id); err != nil {
				return err
			}
		}
		if lastIngester == "" {
			return nil
		}
		return s.checkRemainingIngesters(ctx, state, lastIngester)
	})
}

// checkRemainingIngesters fails unless enough active ingesters of state answer to take over the partitions of node removedID.
// An ingester that has crashed or stopped stays active until the dead timeout.
func (s *Service) checkRemainingIngesters(ctx context.Context, state *ring.State, removedID model.NodeID) error {
	ingesters := slices.DeleteFunc(slices.Clone(state.Nodes), func(node ring.Node) bool { return !node.IsActiveIngester() })
	reachableCount := 0
	for batch := range slices.Chunk(ingesters, maxConcurrentCalls) {
		if reachableCount += len(s.pollNodes(ctx, batch, 0)); reachableCount >= model.ReplicaCount {
			return nil
		}
	}
	return status.Errorf(status.Conflict, "cannot remove node %q: %d reachable ingesters would remain, and the cluster needs %d",
		removedID, reachableCount, model.ReplicaCount)
}

// DeclareLost declares that the data of a node will never return. Acknowledged lines that have no other copy are
// lost. It refuses a node that is reachable.
func (s *Service) DeclareLost(ctx context.Context, id model.NodeID) error {
	return s.editRing(ctx, func(state *ring.State) error {
		if node, found := state.GetNode(id); found && node.State != ring.StateLost && s.isRunning(ctx, node, state.Nodes) {
			return status.Errorf(status.Conflict, "node %q is reachable, or has called a peer within the last seconds: remove it instead of declaring it lost", id)
		}
		return state.DeclareNodeLost(id)
	})
}

// DeclarePartitionLost declares the unreachable replicas of a partition lost. Acknowledged lines that have no other copy
// are lost. It refuses a partition that has a quorum.
func (s *Service) DeclarePartitionLost(ctx context.Context, id model.PartitionID) error {
	view, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	partition, _ := view.GetPartition(id)
	if slices.ContainsFunc(view.Partitions, func(partition PartitionStatus) bool { return partition.ID == id && partition.HasQuorum }) {
		for _, node := range view.Nodes {
			if rank := partition.GetRank(node.ID); rank >= 0 && !node.Reachable && !partition.Lost[rank] {
				return status.Errorf(status.Conflict, "partition %d has a quorum, so it is not lost. Its unreachable node %q may have the records "+
					"that the others cannot read: start it, or accept their loss with 'ringlog admin declare-lost --node %s'", id, node.ID, node.ID)
			}
		}
		return status.Errorf(status.Conflict, "partition %d has a quorum, so it is not lost", id)
	}
	var reachableNodes []model.NodeID
	for _, node := range view.Nodes {
		if node.Reachable || partition.GetRank(node.ID) >= 0 && s.isRunning(ctx, node.Node, view.State.Nodes) {
			reachableNodes = append(reachableNodes, node.ID)
		}
	}
	return s.editRing(ctx, func(state *ring.State) error { return state.DeclarePartitionLost(id, reachableNodes...) })
}

// editRing writes the ring directly, so it works on any node, with or without a controller. The controller finds the
// new version in its next round.
func (s *Service) editRing(ctx context.Context, edit func(*ring.State) error) error {
	if err := s.Refresh(ctx); err != nil {
		return &status.Error{Code: status.Unavailable, Cause: err}
	}
	lowerBounds := s.getLowerBounds()
	stored, err := ring.Update(ctx, s.config.Bucket, func(next *ring.State) error {
		if err := lowerBounds.CheckVersion(next.Version - 1); err != nil {
			return err
		}
		return edit(next)
	})
	if err == nil {
		s.installRing(stored)
	}
	return err
}
