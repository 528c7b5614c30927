package controller

import (
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// lostDrainTimeout is how long the survivors of a lost partition may make no progress before it is retired anyway.
const lostDrainTimeout = time.Minute

// drainProgress records when the backlog of a lost partition last changed.
type drainProgress struct {
	backlogBytes int64
	changed      time.Time
}

// retirePlacements removes the fenced placements whose partitions have all drained (I2).
func (d *decision) retirePlacements() {
	var live []ring.Placement
	for _, placement := range d.next.Placements {
		partitions := d.next.GetPlacementPartitions(&placement)
		if placement.FencedAt == 0 || !d.haveAllDrained(placement, partitions) {
			live = append(live, placement)
			continue
		}
		if err := d.raisePublishedThrough(partitions); err != nil {
			live = append(live, placement)
		}
	}
	d.next.Placements = live
}

func (d *decision) haveAllDrained(placement ring.Placement, partitions []ring.Partition) bool {
	// The loop does not stop early, so that the timeouts and publications of all partitions run concurrently.
	allDrained := true
	for _, partition := range partitions {
		d.requestPublication(partition)
		if partition.IsLost() {
			allDrained = d.haveSurvivorsDrained(placement, partition) && allDrained
		} else {
			allDrained = allDrained && d.hasQuorumDrained(placement, partition)
		}
	}
	return allDrained
}

// hasDrained reports whether a replica refuses records of placement and holds none that are unpublished.
func hasDrained(status *ring.ReplicaStatus, placement ring.Placement) bool {
	return status.RingVersion >= placement.FencedAt && status.OldestPlacement > placement.Number
}

// hasQuorumDrained is a quorum read, so it follows the rules of one: neither replica is superseded (T1), and both
// had caught up before the first of the two statuses was taken (T4).
func (d *decision) hasQuorumDrained(placement ring.Placement, partition ring.Partition) bool {
	var drainedRanks []int
	for rank := range partition.Replicas {
		status, previous := d.repliesAndMarkers.getReplica(partition, rank), d.previousReplies.getReplica(partition, rank)
		if status == nil || previous == nil || partition.Lost[rank] || !hasDrained(status, placement) {
			continue
		}
		if !status.Ready || !previous.Ready || previous.Generation != status.Generation {
			continue
		}
		if slices.ContainsFunc(drainedRanks, func(otherRank int) bool {
			other := d.repliesAndMarkers.getReplica(partition, otherRank)
			return other.SeenGenerations[rank] <= status.Generation && status.SeenGenerations[otherRank] <= other.Generation
		}) {
			return true
		}
		drainedRanks = append(drainedRanks, rank)
	}
	return false
}

// haveSurvivorsDrained lets the reachable replicas of a lost partition publish what they hold, and the controller
// what the others have flushed.
func (d *decision) haveSurvivorsDrained(placement ring.Placement, partition ring.Partition) bool {
	allDrained := true
	var backlogBytes int64
	for rank := range partition.Replicas {
		if status := d.repliesAndMarkers.getReplica(partition, rank); status != nil {
			allDrained = allDrained && hasDrained(status, placement)
			backlogBytes += status.BacklogBytes
		} else if !partition.Lost[rank] {
			allDrained = false
		}
	}
	progress, found := d.lostDrains[partition.ID]
	if !found || progress.backlogBytes != backlogBytes {
		progress = drainProgress{backlogBytes, d.now}
		d.lostDrains[partition.ID] = progress
	}
	_, isPublished := d.publishedNotices[partition.ID]
	return isPublished && (allDrained || d.now.Sub(progress.changed) >= lostDrainTimeout)
}

// raisePublishedThrough keeps queries reading the manifests for what partitions published, after they leave the read
// sets (T3). The bound of a lost partition is unknown, so it is replaced by one on all timestamps that can have been
// accepted so far. That fails while the time of day is uncertain.
func (d *decision) raisePublishedThrough(partitions []ring.Partition) error {
	if slices.ContainsFunc(partitions, ring.Partition.IsLost) {
		timeOfDay, err := d.getTimeOfDay()
		if err != nil {
			return err
		}
		d.next.PublishedThrough = max(d.next.PublishedThrough, timeOfDay.Add(model.FutureTimestampBound).UnixNano())
	}
	for _, partition := range partitions {
		for rank := range partition.Replicas {
			if status := d.repliesAndMarkers.getReplica(partition, rank); status != nil {
				d.next.PublishedThrough = max(d.next.PublishedThrough, status.PublishedThrough)
			}
		}
	}
	return nil
}

func (d *decision) getTimeOfDay() (time.Time, error) {
	if d.config.GetTimeOfDay == nil {
		return d.now, nil
	}
	return d.config.GetTimeOfDay()
}
