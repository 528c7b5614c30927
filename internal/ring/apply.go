package ring

import (
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// ApplyToReplica tells target, which is node's replica of partition id, what r says about it. It retires a replica that
// r does not list.
func (r *Ring) ApplyToReplica(target *replica.Replica, node Node, id model.PartitionID) {
	target.SetRingVersion(r.Version)
	members, isListed := r.GetPartition(id)
	if !isListed || members.GetRank(node.ID) < 0 {
		target.Retire()
		return
	}
	if r.HasGenerationConflict(node) {
		target.Disqualify()
	}
	target.SetWritePlacement(r.GetWritePlacement().Number, func(tenant string) bool {
		_, shard := r.GetWriteShard(tenant)
		return slices.Contains(shard, members)
	})
	target.SetFence(r.Fence)
	target.SetLost(members.Lost)
	target.ObserveGenerations(r.GetGenerations(members))
}
