package controller

import (
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
)

// lostDrainTimeout is how long lost replicas that answer may make no progress before their partition is retired anyway.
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
		if slices.ContainsFunc(partitions, ring.Partition.IsLost) && !d.boundLostTimestamps(placement, partitions) {
			live = append(live, placement)
			continue
		}
		d.raisePublishedThrough(partitions)
	}
	d.next.Placements = live
}

func (d *decision) haveAllDrained(placement ring.Placement, partitions []ring.Partition) bool {
	// The loop does not stop early, so that the timeouts and publications of all partitions run concurrently.
	allDrained := true
	failsQueries := !d.replies.hasQuorumOfEvery(partitions)
	for _, partition := range partitions {
		d.requestPublication(partition)
		if failsQueries {
			d.requestOverduePublication(placement, partition)
		} else {
			d.requestMarkerReplacement(placement, partition)
			d.requestDrainUnblocking(placement, partition)
		}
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
// had caught up before the first of the two statuses was taken (T4). A survivor needs no second replica (T28).
func (d *decision) hasQuorumDrained(placement ring.Placement, partition ring.Partition) bool {
	if d.replies.findSurvivor(partition, func(status *ring.ReplicaStatus) bool { return hasDrained(status, placement) }) != "" {
		return true
	}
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

// recoverLostPartitions publishes the level-0 objects of each lost partition, whose notices may be on no remaining replica,
// and then lets queries read it (I8).
func (d *decision) recoverLostPartitions() {
	for i, partition := range d.next.Partitions {
		if !partition.IsLost() {
			continue
		}
		cause := publicationCause{lost: partition.Lost}
		if rank := partition.GetSurvivorRank(); rank >= 0 {
			cause.survivorGeneration = d.next.GetGenerations(partition)[rank]
		}
		if partition.Recovered && partition.SurvivorGeneration == cause.survivorGeneration {
			continue
		}
		if _, isFinished := d.requirePublication(Publication{Partition: partition.ID, cause: cause}); isFinished {
			d.next.Partitions[i].Recovered = true
			d.next.Partitions[i].SurvivorGeneration = cause.survivorGeneration
		}
	}
}

// haveSurvivorsDrained reports whether a lost partition is recovered, and the replica that is not lost has published what
// it holds. A lost replica that answers may do so too, while it makes progress.
func (d *decision) haveSurvivorsDrained(placement ring.Placement, partition ring.Partition) bool {
	hasSurvivorDrained, haveLostReplicasDrained := true, true
	var backlogBytes int64
	for rank, isLost := range partition.Lost {
		status := d.repliesAndMarkers.getReplica(partition, rank)
		if !isLost {
			hasSurvivorDrained = status != nil && status.Generation == partition.SurvivorGeneration && hasDrained(status, placement)
		} else if status != nil {
			haveLostReplicasDrained = haveLostReplicasDrained && hasDrained(status, placement)
			backlogBytes += status.BacklogBytes
		}
	}
	progress, found := d.lostDrains[partition.ID]
	if !found || progress.backlogBytes != backlogBytes {
		progress = drainProgress{backlogBytes, d.now}
		d.lostDrains[partition.ID] = progress
	}
	return partition.Recovered && hasSurvivorDrained && (haveLostReplicasDrained || d.now.Sub(progress.changed) >= lostDrainTimeout)
}

// boundLostTimestamps raises PublishedThrough above what the lost ones of partitions may have published (T3), and reports
// whether it could. A clock that was ahead may have accepted any timestamp, so the manifests are read. The time of day
// bounds what a damaged manifest holds, and what a lost replica publishes later.
func (d *decision) boundLostTimestamps(placement ring.Placement, partitions []ring.Partition) bool {
	timeOfDay, err := d.getTimeOfDay()
	if err != nil {
		return false
	}
	bound := timeOfDay.Add(model.FutureTimestampBound).UnixNano()
	// The last publication of a recovery reads the manifests.
	if !d.next.Recovering {
		latestTimestamp, isFinished := d.requirePublication(Publication{
			Partition: partitions[slices.IndexFunc(partitions, ring.Partition.IsLost)].ID, NeedsLatestTimestamp: true,
			cause: publicationCause{drainedPlacement: placement.Number},
		})
		if !isFinished {
			return false
		}
		bound = max(bound, latestTimestamp)
	}
	d.next.PublishedThrough = max(d.next.PublishedThrough, bound)
	return true
}

// raisePublishedThrough keeps queries reading the manifests for what partitions published, after they leave the read
// sets (T3). An absent replica publishes its records when it returns, including those that a rollback has taken from a peer (T6).
func (d *decision) raisePublishedThrough(partitions []ring.Partition) {
	futureBounds := map[string]int64{}
	maps.Copy(futureBounds, d.next.FuturePublishedThrough)
	for _, partition := range partitions {
		for rank := range partition.Replicas {
			if status := d.repliesAndMarkers.getReplica(partition, rank); status != nil {
				d.next.PublishedThrough = max(d.next.PublishedThrough, status.PublishedThrough)
				for tenant, timestamp := range status.FuturePublishedThrough {
					futureBounds[tenant] = max(futureBounds[tenant], timestamp)
				}
			} else if timeOfDay, err := d.getTimeOfDay(); err == nil {
				d.next.PublishedThrough = max(d.next.PublishedThrough, timeOfDay.UnixNano())
			}
		}
	}
	// A bound that has passed applies to all tenants, so the ring does not grow. That is safe on any clock.
	d.next.PublishedThrough, d.next.FuturePublishedThrough = replica.Watermark{Base: d.next.PublishedThrough, Tenants: futureBounds}.SplitAt(d.now)
}

func (d *decision) getTimeOfDay() (time.Time, error) {
	if d.config.GetTimeOfDay == nil {
		return d.now, nil
	}
	return d.config.GetTimeOfDay()
}
