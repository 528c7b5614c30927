package controller

import (
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// A node that is told to stop cannot know whether it will return. If each of its partitions keeps a quorum without it, it exits at
// once, and the ring stays as it is. Otherwise its exit would fail queries until the partition is retired. So it goes on running
// while the controller replaces it, together with the other stopping and stopped replicas of that partition.

// IsNeededUntilReplaced reports whether the stopping node id should wait for its replacement. statuses holds the replies of the
// replicas of its partitions, and of some further ingesters.
func IsNeededUntilReplaced(r *ring.Ring, statuses []NodeStatus, id model.NodeID) bool {
	replies := newReplySet(r, statuses)
	return replies.canReplaceStoppingNodes(&r.State) && slices.ContainsFunc(r.GetNodePartitions(id), replies.needsStoppingReplica)
}

// needsStoppingReplica reports whether partition has a quorum, but not without the nodes that are stopping.
func (s replySet) needsStoppingReplica(partition ring.Partition) bool {
	stayingCount := 0
	for rank, id := range partition.Replicas {
		if status := s.getReplica(partition, rank); status != nil && status.Ready && !partition.Lost[rank] && !s[id].IsStopping {
			stayingCount++
		}
	}
	return stayingCount < model.QuorumSize && s.hasQuorum(partition, isReady)
}

// canReplaceStoppingNodes is false while the whole cluster stops.
func (s replySet) canReplaceStoppingNodes(state *ring.State) bool {
	stayingCount := 0
	for id, reply := range s {
		if node, _ := state.GetNode(id); node.IsActiveIngester() && !reply.IsStopping {
			stayingCount++
		}
	}
	return stayingCount >= model.ReplicaCount
}

// replaceStoppingNodes marks nodes as down, as replaceDeadNodes does.
func (d *decision) replaceStoppingNodes() {
	if !d.replies.canReplaceStoppingNodes(d.next) {
		return
	}
	for _, partition := range d.next.Partitions {
		if !d.replies.needsStoppingReplica(partition) {
			continue
		}
		for _, id := range partition.Replicas {
			index, isListed := d.next.FindNode(id)
			if isListed && d.next.Nodes[index].State == ring.StateActive && (d.replies[id].IsStopping || d.isStopped(id)) {
				d.next.SetNodeState(index, ring.StateDown)
			}
		}
	}
}
