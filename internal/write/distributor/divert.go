package distributor

import (
	"math"
	"time"

	"ringlog/internal/ring"
)

const (
	// minDivertedRate is the raw bytes per second from which a tenant's records are diverted. Each further partition
	// that holds a tenant's lines costs an object and a manifest commit in each publication.
	minDivertedRate = 256 << 10
	// minBusyLoad is the load from which a partition's first-ranked replica is relieved.
	minBusyLoad = 0.75
	// The probability of a diversion is diversionGain times the difference of the loads, less minLoadDifference.
	minLoadDifference = 0.1
	diversionGain     = 2
)

// divertFromBusyPartition returns index, or the index of another partition of the tenant's shard whose first-ranked
// replica is less busy. That replica flushes and publishes the partition, which is half of the cost of a line, and
// hashing alone gives some partitions half as much again as the mean. Like selectHotPartition, the choice is seeded by
// the arrival time.
func (d *Distributor) divertFromBusyPartition(r *ring.Ring, j *pushJob, index int) int {
	_, shard := r.GetWriteShard(j.state.id)
	now := time.Now()
	load := d.getNodeLoad(shard[index].Replicas[0], now)
	if load < minBusyLoad {
		return index
	}
	random := hashPlacement(j.request.Arrival, shard[index].ID)
	alternative := int(random % uint64(len(shard)))
	alternativeLoad := d.getNodeLoad(shard[alternative].Replicas[0], now)
	if alternativeLoad > 0 && float64(random)/math.MaxUint64 < diversionGain*(load-alternativeLoad-minLoadDifference) {
		return alternative
	}
	return index
}
