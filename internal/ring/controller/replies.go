package controller

import (
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// replySet holds the valid replies of one round.
type replySet map[model.NodeID]NodeStatus

// newReplySet drops replies from another cluster, and from an incarnation that r or another reply supersedes.
func newReplySet(r *ring.Ring, statuses []NodeStatus) replySet {
	replies := make(replySet, len(statuses))
	for _, status := range statuses {
		if status.Node.Validate() != nil || status.Node.Generation <= replies[status.Node.ID].Node.Generation {
			continue
		}
		if r != nil {
			known, _ := r.GetNode(status.Node.ID)
			isOtherCluster := status.ClusterID != "" && status.ClusterID != r.ClusterID
			if status.Node.Generation < known.Generation || isOtherCluster {
				continue
			}
		}
		replies[status.Node.ID] = status
	}
	return replies
}

func (s replySet) has(id model.NodeID) bool {
	_, found := s[id]
	return found
}

// getReplica returns the status of one replica of partition, or nil.
func (s replySet) getReplica(partition ring.Partition, rank int) *ring.ReplicaStatus {
	replicas := s[partition.Replicas[rank]].Replicas
	for i := range replicas {
		if replicas[i].Partition == partition.ID {
			return &replicas[i]
		}
	}
	return nil
}

// hasQuorum reports whether a quorum of the replicas of partition are not lost and report a status that is accepted.
func (s replySet) hasQuorum(partition ring.Partition, accept func(*ring.ReplicaStatus) bool) bool {
	count := 0
	for rank := range partition.Replicas {
		if status := s.getReplica(partition, rank); status != nil && !partition.Lost[rank] && accept(status) {
			count++
		}
	}
	return count >= model.QuorumSize
}

// hasNewerRing reports whether a node has a later version than r, which may be nil.
func (s replySet) hasNewerRing(r *ring.Ring) bool {
	version := ring.Stored{Ring: r}.GetVersion()
	for _, reply := range s {
		if reply.RingVersion > version || slices.ContainsFunc(reply.Replicas, func(status ring.ReplicaStatus) bool { return status.RingVersion > version }) {
			return true
		}
	}
	return false
}
