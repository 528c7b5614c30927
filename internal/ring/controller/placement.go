package controller

import (
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

const (
	// maxLaggingPartitions may miss a version, since every shard then has a partition that reports it (I2).
	maxLaggingPartitions = ring.MinShardSize - 1
	// pendingTimeout is how long a placement may take to become writable before it is abandoned.
	pendingTimeout = 15 * time.Second
	// pairingTimeout is how long a placement waits for the replicas of a new partition to be in sync without an unreachable third.
	// They need 3 s, and do not start if only the controller cannot reach it.
	pairingTimeout = 6 * time.Second
	// maxFenceDelay is how long the fence waits for reachable nodes to learn of a writable placement.
	maxFenceDelay = 5 * time.Second
)

// placementTimer measures how long one placement has been in a phase.
type placementTimer struct {
	number uint64
	start  time.Time
}

// getElapsed restarts the timer if it was measuring another placement.
func (t *placementTimer) getElapsed(now time.Time, number uint64) time.Duration {
	if t.number != number {
		*t = placementTimer{number, now}
	}
	return now.Sub(t.start)
}

// addPlacement starts a change if the nodes or the baselines call for one, and the previous change is fenced.
func (d *decision) addPlacement() {
	newest := &d.next.Placements[len(d.next.Placements)-1]
	if d.next.Fence < newest.Number {
		return
	}
	current := d.next.GetPlacementPartitions(newest)
	partitions := ring.PlanPartitions(d.next.Nodes, d.markUnwritablePartitions(current), d.replies.has)
	if partitions == nil {
		partitions = current
	}
	placement := d.sizeShards(d.baselines, len(partitions))
	if slices.Equal(partitions, current) && !requiresResizing(newest, placement) {
		return
	}
	// With more partitions lagging, the placement could only be abandoned.
	if d.countUnreachablePartitions() <= maxLaggingPartitions {
		d.next.AddPlacement(*placement, partitions)
	}
}

// resolvePendingPlacement makes the newest placement writable, or abandons it. Abandoning is safe because no record
// can have been written under a placement that was never writable.
func (d *decision) resolvePendingPlacement() {
	newestIndex := len(d.next.Placements) - 1
	newest := &d.next.Placements[newestIndex]
	if newest.Writable {
		return
	}
	elapsed, added := d.pendingTimer.getElapsed(d.now, newest.Number), d.selectNewPartitions(newest)
	if d.pendingTimer.start.Sub(d.abandonTime) >= pendingTimeout {
		d.abandonedDuration = 0
	}
	// The replacement of a partition that refuses pushes does not wait.
	awaitsPairing := d.abandonedDuration+elapsed < pairingTimeout &&
		!slices.ContainsFunc(d.next.GetPlacementPartitions(d.next.GetWritePlacement()), d.lacksWriteQuorum)
	areReady := !slices.ContainsFunc(added, func(partition ring.Partition) bool {
		return !d.replies.hasQuorum(partition, isReady) || awaitsPairing && d.isPairing(partition)
	})
	if areReady && d.countLaggingPartitions(newest.Number) <= maxLaggingPartitions {
		newest.Writable, d.abandonedDuration = true, 0
	} else if elapsed >= pendingTimeout {
		d.next.Placements, d.abandonedDuration = d.next.Placements[:newestIndex], 0
	} else if slices.ContainsFunc(added, d.lacksReachableQuorum) {
		d.next.Placements = d.next.Placements[:newestIndex]
		d.abandonedDuration, d.abandonTime = d.abandonedDuration+elapsed, d.now
	}
}

// countLaggingPartitions counts the live partitions, except lost ones, in which no quorum or survivor reports version.
func (d *decision) countLaggingPartitions(version uint64) (count int) {
	hasVersion := func(status *ring.ReplicaStatus) bool { return status.RingVersion >= version }
	for _, partition := range d.next.Partitions {
		if !partition.IsLost() && !d.repliesAndMarkers.hasQuorum(partition, hasVersion) && d.replies.findSurvivor(partition, hasVersion) == "" {
			count++
		}
	}
	return count
}

// countUnreachablePartitions counts the live partitions, except lost ones, in which no quorum has replied or stopped.
func (d *decision) countUnreachablePartitions() int { return d.countLaggingPartitions(0) }

// selectNewPartitions returns the partitions that pending adds.
func (d *decision) selectNewPartitions(pending *ring.Placement) (added []ring.Partition) {
	lastExistingID := slices.Max(d.next.GetWritePlacement().Partitions)
	for _, partition := range d.next.GetPlacementPartitions(pending) {
		if partition.ID > lastExistingID {
			added = append(added, partition)
		}
	}
	return added
}

func (d *decision) countReachableNodes(partition ring.Partition) (count int) {
	for _, id := range partition.Replicas {
		if d.replies.has(id) {
			count++
		}
	}
	return count
}

// isPairing reports whether partition has an unreachable node, and would have no survivor after one more failure.
func (d *decision) isPairing(partition ring.Partition) bool {
	return d.countReachableNodes(partition) < model.ReplicaCount &&
		!d.replies.hasQuorum(partition, func(status *ring.ReplicaStatus) bool { return status.IsInSync })
}

func (d *decision) lacksWriteQuorum(partition ring.Partition) bool {
	return !d.replies.hasQuorum(partition, isReady) || d.replies.requiresAbsentReplica(partition, 0)
}

// lacksReachableQuorum ends a pending placement early, since queries read its partitions too.
func (d *decision) lacksReachableQuorum(partition ring.Partition) bool {
	return d.countReachableNodes(partition) < model.QuorumSize
}

// raiseFence stops writes under the old placements. It first lets the distributors switch, so that no push has to
// wait for a ring refresh.
func (d *decision) raiseFence() {
	number := d.next.GetWritePlacement().Number
	if d.next.Fence >= number {
		return
	}
	hasStaleNode := slices.ContainsFunc(d.targets, func(node ring.Node) bool {
		return d.replies.has(node.ID) && d.replies[node.ID].RingVersion < d.next.Version-1
	})
	if hasStaleNode && d.fenceTimer.getElapsed(d.now, number) < maxFenceDelay {
		return
	}
	d.next.Fence = number
	for i, placement := range d.next.Placements {
		if placement.Number < number && placement.FencedAt == 0 {
			d.next.Placements[i].FencedAt = d.next.Version
		}
	}
}

func (d *decision) dropUnusedPartitions() {
	isUsed := make(map[model.PartitionID]bool, len(d.next.Partitions))
	for _, placement := range d.next.Placements {
		for _, id := range placement.Partitions {
			isUsed[id] = true
		}
	}
	d.next.Partitions = slices.DeleteFunc(d.next.Partitions, func(partition ring.Partition) bool {
		if !isUsed[partition.ID] {
			delete(d.lostDrains, partition.ID)
			delete(d.publishedNotices, partition.ID)
		}
		return !isUsed[partition.ID]
	})
}
