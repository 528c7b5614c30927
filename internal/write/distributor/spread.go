package distributor

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/tenant"
	"ringlog/internal/write/admission"
)

const (
	// A tenant above both burstMultiple times its baseline and minBurstRate uses its whole shard.
	burstMultiple = 2.5
	minBurstRate  = 2 << 20
	// The width shrinks only when the rate, multiplied by narrowingMargin, would still need fewer partitions.
	narrowingMargin = 1.5
	// minRecordBytes is the least size of the parts into which a push is divided. A smaller record costs more in
	// messages and compression than it gains in balance; see journal/measurements/scaling.md.
	minRecordBytes = 256 << 10
)

// computeWidth returns the number of leading partitions of its shard that a tenant uses at the cluster-wide rate.
func computeWidth(previousWidth int, rate, partitionRate float64, limits tenant.Limits, shardSize int) int {
	getWidth := func(rate float64) int {
		if rate > max(burstMultiple*float64(limits.BaselineBytesPerSecond), minBurstRate) {
			return shardSize
		}
		return min(max(int(math.Ceil(rate/partitionRate)), 1), shardSize)
	}
	return max(getWidth(rate), min(previousWidth, getWidth(rate*narrowingMargin)))
}

// assignRuns divides runs among the partitions in use. The result is indexed like the shard.
//
// Publishing brings a stream's entries together again, so bundles of runs go to random partitions, and a hot stream needs
// no detection. The choice is seeded by the arrival time, which both attempts of a hedged push share.
func (d *Distributor) assignRuns(r *ring.Ring, j *pushJob, runs []model.Run) [][]model.Run {
	_, shard := r.GetWriteShard(j.state.id)
	var width int
	var localShare float64
	d.withLimiter(j.state, time.Now(), func(limiter *admission.Limiter) {
		width = computeWidth(j.state.width, limiter.GetState().Rate, float64(d.config.PartitionBytesPerSecond), j.limits, len(shard))
		j.state.width = width
		localShare = limiter.GetLocalShare()
	})
	if width == 1 {
		return [][]model.Run{runs}
	}
	groups := make([][]model.Run, width)
	if j.limits.Spreading == tenant.SpreadOff {
		for _, run := range runs {
			index := ring.GetStreamIndex(xxh3.Hash(run.Key), width)
			groups[index] = append(groups[index], run)
		}
		return groups
	}
	d.metrics.spreadRuns.Add(float64(len(runs)))
	candidates := d.listCandidatePartitions(shard[:width], localShare)
	random := rand.NewPCG(uint64(j.request.Arrival), 0)
	for len(runs) > 0 {
		count := 0
		for byteCount := int64(0); count < len(runs) && byteCount < minRecordBytes; count++ {
			byteCount += sumRawBytes(runs[count].Entries)
		}
		index := candidates[random.Uint64()%uint64(len(candidates))]
		groups[index] = append(groups[index], runs[:count]...)
		runs = runs[count:]
	}
	return groups
}

// listCandidatePartitions returns indexes into partitions. A record for a partition of this node crosses the network
// twice instead of three times, so those are the only candidates while this node's share of the tenant's traffic is less
// than one partition's.
func (d *Distributor) listCandidatePartitions(partitions []ring.Partition, localShare float64) []int {
	var own, all []int
	for index, partition := range partitions {
		all = append(all, index)
		if slices.Contains(partition.Replicas[:], d.config.NodeID) {
			own = append(own, index)
		}
	}
	if len(own) > 0 && localShare*float64(len(partitions)) <= float64(len(own)) {
		return own
	}
	return all
}
