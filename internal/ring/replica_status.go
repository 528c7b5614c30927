package ring

import (
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// ReplicaStatus is one replica's report to the controller. Its arrays are indexed by rank.
type ReplicaStatus struct {
	Partition model.PartitionID `json:"partition" cbor:"1,keyasint"`
	// Ready means that the replica has caught up and counts toward quorums.
	Ready      bool   `json:"ready" cbor:"2,keyasint"`
	Generation uint64 `json:"generation" cbor:"3,keyasint"`
	// SeenGenerations holds the highest generation of each replica that this one has durably seen.
	SeenGenerations [model.ReplicaCount]uint64 `json:"seen_generations" cbor:"4,keyasint"`
	// RingVersion is the version whose fence the replica enforced before it determined OldestPlacement.
	RingVersion uint64 `json:"ring_version" cbor:"5,keyasint"`
	// OldestPlacement is the lowest placement number of any unpublished data that the replica holds, or
	// math.MaxUint64 if it holds none.
	OldestPlacement uint64 `json:"oldest_placement" cbor:"6,keyasint"`
	// PublishedThrough is the latest timestamp that the replica knows to be published.
	PublishedThrough int64 `json:"published_through" cbor:"7,keyasint"`
	// PeerSilence is the time since each peer last had contact with the replica in both directions.
	PeerSilence [model.ReplicaCount]time.Duration `json:"peer_silence" cbor:"8,keyasint"`
	// BacklogBytes is the size of the records that are not flushed yet.
	BacklogBytes int64 `json:"backlog_bytes" cbor:"9,keyasint"`
	// FuturePublishedThrough replaces PublishedThrough for the tenants that have published future timestamps.
	FuturePublishedThrough map[string]int64 `json:"future_published_through,omitempty" cbor:"10,keyasint,omitempty"`
	// Required, IsInSync and IsAwaitingRelease are as in replica.Status.
	Required          replica.RankSet `json:"required,omitzero" cbor:"11,keyasint,omitzero"`
	IsInSync          bool            `json:"in_sync,omitzero" cbor:"12,keyasint,omitzero"`
	IsAwaitingRelease bool            `json:"awaiting_release,omitzero" cbor:"13,keyasint,omitzero"`
	// LacksRequiredLink is as in replica.Status. It is not sent.
	LacksRequiredLink bool `json:"-" cbor:"-"`
}

// maxPolledPartitions bounds the polls of MayBlockShard. If nearly all of so many partitions take pushes, a blocked shard is unlikely.
const maxPolledPartitions = 12

// MayBlockShard reports whether the node with statuses lacks a required link in enough partitions to make up a write shard. With
// fewer, each of its pushes has another partition. A peer for which acceptsRPCs is true takes them too, although its summaries fail.
//
// The replicas of other nodes can require a peer behind the same cut link. pollReplicas returns the statuses of those on the given
// nodes. It is called only if some of the node's own partitions are blocked, but too few.
func (r *Ring) MayBlockShard(statuses []ReplicaStatus, acceptsRPCs func(model.NodeID) bool, pollReplicas func([]Node) []ReplicaStatus) bool {
	blockedIDs := map[model.PartitionID]bool{}
	addIfBlocked := func(status ReplicaStatus) {
		partition, _ := r.GetPartition(status.Partition)
		if slices.Contains(r.GetWritePlacement().Partitions, status.Partition) && slices.ContainsFunc(partition.Replicas[:], func(id model.NodeID) bool {
			return status.Required.Contains(partition.GetRank(id)) && !acceptsRPCs(id)
		}) {
			blockedIDs[status.Partition] = true
		}
	}
	for _, status := range statuses {
		if status.LacksRequiredLink {
			addIfBlocked(status)
		}
	}
	if len(blockedIDs) > 0 && len(blockedIDs) < MinShardSize {
		for _, status := range pollReplicas(r.selectNodesBesideUnreachable(acceptsRPCs)) {
			addIfBlocked(status)
		}
	}
	return len(blockedIDs) >= MinShardSize
}

// selectNodesBesideUnreachable returns the reachable nodes of up to maxPolledPartitions write partitions that have an unreachable one.
func (r *Ring) selectNodesBesideUnreachable(isReachable func(model.NodeID) bool) (nodes []Node) {
	partitionCount := 0
	for _, partition := range r.GetPlacementPartitions(r.GetWritePlacement()) {
		reachableIDs := slices.DeleteFunc(partition.Replicas[:], func(id model.NodeID) bool { return !isReachable(id) })
		if len(reachableIDs) == model.ReplicaCount {
			continue
		}
		for _, id := range reachableIDs {
			if node, found := r.GetNode(id); found && !slices.ContainsFunc(nodes, func(other Node) bool { return other.ID == id }) {
				nodes = append(nodes, node)
			}
		}
		if partitionCount++; partitionCount == maxPolledPartitions {
			break
		}
	}
	return nodes
}
