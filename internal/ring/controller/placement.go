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
	if d.countLaggingPartitions(newest.Number) <= maxLaggingPartitions && d.areNewPartitionsReady(newest) {
		newest.Writable = true
	} else if d.pendingTimer.getElapsed(d.now, newest.Number) >= pendingTimeout {
		d.next.Placements = d.next.Placements[:newestIndex]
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

// areNewPartitionsReady reports whether each partition that pending adds can accept writes.
func (d *decision) areNewPartitionsReady(pending *ring.Placement) bool {
	lastExistingID := slices.Max(d.next.GetWritePlacement().Partitions)
	return !slices.ContainsFunc(d.next.GetPlacementPartitions(pending), func(partition ring.Partition) bool {
		return partition.ID > lastExistingID && !d.replies.hasQuorum(partition, isReady)
	})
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
