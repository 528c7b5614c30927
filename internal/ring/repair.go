package ring

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

// repairGap is how far a repair skips ahead of every known version, generation and partition ID, so that it reuses none
// that only a lost object and an unreachable node have held.
const repairGap = 1_000_000

// RaiseGenerationFloor allows every node to replace a missing or old registration, with an unused generation.
func (s *State) RaiseGenerationFloor() {
	for _, node := range s.Nodes {
		s.GenerationFloor = max(s.GenerationFloor, node.Generation)
	}
	s.GenerationFloor += repairGap
}

// Restore replaces the bucket's ring by a successor of confirmed, unless the bucket has an intact later version, or has
// lost a later repair. A quorum of every partition must have confirmed it; see controller.ConfirmRing.
func Restore(ctx context.Context, store bucket.Bucket, confirmed *Ring) (Stored, error) {
	d := newRingDocument(store)
	marker, current, err := d.readWithMarker(ctx, Stored{})
	if err != nil {
		return Stored{}, err
	}
	if current.GetVersion() > confirmed.Version && d.CheckSnapshot(marker, current.getSnapshot()) == nil {
		return Stored{}, fmt.Errorf("object %s has version %d, which the nodes have not confirmed", Key, current.GetVersion())
	}
	if marker.Version >= confirmed.Version+repairGap {
		// The partitions of a rebuilt ring take writes without a quorum of those of confirmed.
		return Stored{}, fmt.Errorf("the nodes have not seen the repair that wrote version %d; %s", marker.Version, RepairAdvice)
	}
	state := confirmed.Clone()
	state.Version = max(confirmed.Version, marker.Version) + repairGap
	state.ClusterVersion, state.PendingUpgrade = max(state.ClusterVersion, marker.Payload.ClusterVersion), PendingUpgrade{}
	state.NextPartitionID += model.PartitionID(state.Version - confirmed.Version)
	state.RaiseGenerationFloor()
	return writeState(ctx, store, current, state)
}

func writeState(ctx context.Context, store bucket.Bucket, previous Stored, state State) (Stored, error) {
	next, err := New(state)
	if err != nil {
		return Stored{}, err
	}
	return writeAnyVersion(ctx, store, previous, next)
}

// Rebuild is the operator's repair of a ring whose partitions are unknown. It forgets them all.
//
// The new ring has one placeholder partition, which is declared lost, and lists the known nodes as down. The usual
// rules do the rest: running nodes rejoin and get new partitions, each node publishes what its disk holds of partitions
// that the ring does not list, and the placeholder's retirement makes queries read the manifests. State.Recovering
// refuses queries until that is done, all level-0 objects are published, and each known ingester has rejoined, has
// recorded a complete stop or is declared lost.
func (s *RecoveryState) Rebuild(ctx context.Context, clusterID string) (Stored, error) {
	state := State{ClusterID: clusterID, ClusterVersion: cmp.Or(s.clusterVersion, version.Supported.Min), Recovering: true}
	nodes := map[model.NodeID]Node{}
	if s.Ring != nil {
		state.Version = s.Ring.Version
		state.NextPartitionID = s.Ring.NextPartitionID
		state.GenerationFloor = s.Ring.GenerationFloor
		state.PublishedThrough = s.Ring.PublishedThrough
		state.TimeCorrections = slices.Clone(s.Ring.TimeCorrections)
		for _, node := range s.Ring.Nodes {
			if node.Generation > 0 {
				nodes[node.ID] = node
			}
		}
	}
	markedNodes, err := listMarkedNodes(ctx, s.store)
	if err != nil {
		return Stored{}, err
	}
	for _, holder := range s.holders {
		markedNodes = append(markedNodes, holder.Node)
	}
	for _, node := range markedNodes {
		if node.Generation > nodes[node.ID].Generation {
			nodes[node.ID] = node
		}
	}
	for _, lowerBounds := range s.lowerBounds {
		state.Version = max(state.Version, lowerBounds.RingVersion)
		state.NextPartitionID = max(state.NextPartitionID, lowerBounds.PartitionID)
	}
	// An earlier repair has advanced all three counters, and perhaps only one of them has left evidence.
	base := max(state.Version, uint64(state.NextPartitionID), state.GenerationFloor, s.lease.Holder.Generation)
	state.Version = base + repairGap
	state.Fence = state.Version
	state.NextPartitionID = model.PartitionID(state.Version)
	state.GenerationFloor = base
	// The lost versions may have had corrections.
	state.AddTimeCorrection(TimeCorrection{Version: state.Version})

	for id, node := range nodes {
		if node.IsServing() {
			node.State = StateDown
		}
		node.StateVersion = state.Version
		nodes[id] = node
	}
	var placeholder Partition
	for rank := range placeholder.Replicas {
		id := model.NodeID(fmt.Sprintf("placeholder-%d-%d", state.Version, rank))
		nodes[id] = Node{ID: id, Roles: RoleIngester, State: StateLost}
		placeholder.Replicas[rank] = id
		placeholder.Lost[rank] = true
	}
	state.Nodes = slices.SortedFunc(maps.Values(nodes), func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	state.AddPlacement(Placement{Writable: true, DefaultShardSize: MinShardSize}, []Partition{placeholder})
	state.RaiseGenerationFloor()
	return writeState(ctx, s.store, s.Stored, state)
}

// FinishRecovery ends what Rebuild has started. The placeholder partition must be retired. Only its nodes have
// generation 0.
func (s *State) FinishRecovery() {
	s.Recovering = false
	s.Nodes = slices.DeleteFunc(s.Nodes, func(node Node) bool { return node.Generation == 0 })
}

// MayHoldUnflushedData reports whether the recovery of a rebuilt ring must wait for the node.
func (n Node) MayHoldUnflushedData() bool {
	return (n.Roles.Has(RoleIngester) || n.HasUnflushedWAL) && n.State != StateRemoved && n.State != StateLost
}

// maxNamedNodes bounds the node IDs in an error message.
const maxNamedNodes = 20

// CheckReadable returns an error while the read sets of the ring may miss data.
func (s *State) CheckReadable() error {
	if !s.Recovering {
		return nil
	}
	var absentNodes []model.NodeID
	for _, node := range s.Nodes {
		// A leaving node may have stopped, and does not become StateDown then.
		mayBeAbsent := node.State == StateDown || node.State == StateLeaving
		if (mayBeAbsent || node.HasUnflushedWAL) && node.MayHoldUnflushedData() && len(absentNodes) < maxNamedNodes {
			absentNodes = append(absentNodes, node.ID)
		}
	}
	advice := "; if that lasts, 'ringlog admin verify' names the cause"
	if len(absentNodes) > 0 {
		advice = fmt.Sprintf("; nodes %v may hold unflushed lines: start each with the ingester role, or run 'ringlog admin declare-lost --node'", absentNodes)
	}
	return status.Errorf(status.Unavailable, "object %s was rebuilt, and the lines of its former partitions are still being published%s", Key, advice)
}
