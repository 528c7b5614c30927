package controller

import (
	"cmp"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// A survivor is a replica that is in sync (replica/in_sync.go) and has no ready peer. Every write quorum includes it, so its
// status stands for that of a quorum: it reports a ring version, and drains the partition, alone.
//
// Such a partition takes no writes. Neither does one whose two ready replicas require a third that cannot vote. The controller
// replaces both kinds long before the dead timeout: it marks their unreachable nodes as down, except in a failed zone, or else
// gives the same nodes a new partition.
//
// On congested or slow machines, replicas miss each other for seconds again and again, and a new partition of the same
// nodes does no better. Each ring change adds work on all nodes, though. So a few such partitions of a large ring,
// whose pushes the others of each shard take, get half of the dead timeout to recover.

const (
	// unwritableTimeout is how long such a partition waits for an unreachable replica, or for its release.
	unwritableTimeout = 5 * time.Second
	// catchUpTimeout is how long a survivor waits for a running peer. With its own disk, that peer is ready after 10 s.
	catchUpTimeout = 15 * time.Second
	// Unwritable partitions are few if they are under one in minPartitionsPerUnwritable, and cannot be a whole shard.
	minPartitionsPerUnwritable = 10
)

// SelectSurvivors returns the elements of statuses that have a survivor of a partition of r, which may be nil. The caller sets
// IsLatestStart in each that ring.CheckLatestStart accepts.
func SelectSurvivors(r *ring.Ring, statuses []NodeStatus) (selected []*NodeStatus) {
	if r == nil {
		return nil
	}
	replies := newReplySet(r, statuses)
	for index := range statuses {
		if slices.ContainsFunc(statuses[index].Replicas, func(status ring.ReplicaStatus) bool {
			partition, _ := r.GetPartition(status.Partition)
			return status.IsInSync && !replies.hasQuorum(partition, isReady)
		}) {
			selected = append(selected, &statuses[index])
		}
	}
	return selected
}

// FindSurvivor returns the node in statuses that is the survivor of partition and has minVersion of the ring r, or "".
func FindSurvivor(r *ring.Ring, statuses []NodeStatus, partition ring.Partition, minVersion uint64) model.NodeID {
	return newReplySet(r, statuses).findSurvivor(partition, func(status *ring.ReplicaStatus) bool { return status.RingVersion >= minVersion })
}

// findSurvivor returns the node that stands for a quorum of partition and has a status that is accepted, or "".
func (s replySet) findSurvivor(partition ring.Partition, accept func(*ring.ReplicaStatus) bool) model.NodeID {
	for rank, id := range partition.Replicas {
		if status := s.getReplica(partition, rank); status != nil && !partition.Lost[rank] && status.IsInSync && s[id].IsLatestStart && accept(status) {
			return id
		}
	}
	return ""
}

// requiresAbsentReplica reports whether a replica of partition requires one that has not replied, and has been silent for minSilence.
func (s replySet) requiresAbsentReplica(partition ring.Partition, minSilence time.Duration) bool {
	for reporter := range partition.Replicas {
		status := s.getReplica(partition, reporter)
		for rank := range partition.Replicas {
			if status != nil && !partition.Lost[reporter] && status.Required.Contains(rank) && s.getReplica(partition, rank) == nil &&
				status.PeerSilence[rank] >= minSilence {
				return true
			}
		}
	}
	return false
}

// hasRequirement reports whether a replica of a partition of r requires a peer. Only a full round shows whether that blocks writes.
func (s replySet) hasRequirement(r *ring.Ring) bool {
	for _, reply := range s {
		for _, status := range reply.Replicas {
			if _, isListed := r.GetPartition(status.Partition); isListed && status.Required != 0 {
				return true
			}
		}
	}
	return false
}

// hasUnreleasedReplica reports whether a replica of partition is connected to a ready peer, but requires the third. That normally
// ends with the next summaries. It lasts if the third has a full disk or a cut link, although it may answer the controller.
func (s replySet) hasUnreleasedReplica(partition ring.Partition) bool {
	for rank := range partition.Replicas {
		firstRank, secondRank := (rank+1)%model.ReplicaCount, (rank+2)%model.ReplicaCount
		first, second := s.getReplica(partition, firstRank), s.getReplica(partition, secondRank)
		if first == nil || second == nil || max(first.PeerSilence[secondRank], second.PeerSilence[firstRank]) >= unwritableTimeout/2 {
			continue
		}
		if first.Ready && second.Required.Contains(rank) || second.Ready && first.Required.Contains(rank) {
			return true
		}
	}
	return false
}

// findUnwritablePartitions sets d.unwritablePartitions to those of the newest placement that are due for replacement.
func (d *decision) findUnwritablePartitions() {
	survivorSince, unreleasedSince := d.survivorSince, d.unreleasedSince
	d.survivorSince, d.unreleasedSince = map[model.PartitionID]time.Time{}, map[model.PartitionID]time.Time{}
	d.hasCatchingUpPeer = false
	partitions := d.next.GetPlacementPartitions(&d.next.Placements[len(d.next.Placements)-1])
	dueSince := map[model.PartitionID]time.Time{}
	for _, partition := range partitions {
		isDue, isReleaseOverdue := false, false
		if d.replies.hasUnreleasedReplica(partition) {
			d.unreleasedSince[partition.ID] = cmp.Or(unreleasedSince[partition.ID], d.now)
			isReleaseOverdue = d.now.Sub(d.unreleasedSince[partition.ID]) >= unwritableTimeout
		}
		if d.replies.hasQuorum(partition, isReady) {
			isDue = isReleaseOverdue || d.replies.requiresAbsentReplica(partition, unwritableTimeout)
		} else if d.replies.findSurvivor(partition, isReady) != "" {
			d.survivorSince[partition.ID] = cmp.Or(survivorSince[partition.ID], d.now)
			isDue = d.now.Sub(d.survivorSince[partition.ID]) >= catchUpTimeout
			d.hasCatchingUpPeer = d.hasCatchingUpPeer || !d.lacksReachableQuorum(partition)
		}
		if isDue {
			d.unwritablePartitions = append(d.unwritablePartitions, partition)
			dueSince[partition.ID] = cmp.Or(d.dueSince[partition.ID], d.now)
		}
	}
	d.dueSince = dueSince
	if count := len(dueSince); count < ring.MinShardSize && count*minPartitionsPerUnwritable < len(partitions) {
		d.unwritablePartitions = slices.DeleteFunc(d.unwritablePartitions, func(partition ring.Partition) bool {
			return d.now.Sub(dueSince[partition.ID]) < d.config.DeadTimeout/2
		})
	}
}

// hasLeftSurvivor reports whether node id is a replica of a partition that has had a survivor for unwritableTimeout.
func (d *decision) hasLeftSurvivor(id model.NodeID) bool {
	for partitionID, since := range d.survivorSince {
		if partition, _ := d.next.GetPartition(partitionID); partition.GetRank(id) >= 0 && d.now.Sub(since) >= unwritableTimeout {
			return true
		}
	}
	return false
}

// markUnwritablePartitions returns a copy of partitions in which ring.PlanPartitions replaces the unwritable ones.
func (d *decision) markUnwritablePartitions(partitions []ring.Partition) []ring.Partition {
	marked := slices.Clone(partitions)
	for index, partition := range marked {
		if slices.ContainsFunc(d.unwritablePartitions, func(other ring.Partition) bool { return other.ID == partition.ID }) {
			marked[index].Lost[0] = true
		}
	}
	return marked
}
