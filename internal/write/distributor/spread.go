package distributor

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/tenant"
)

const (
	// A tenant above both burstUsage times its baseline and minBurstRate uses its whole shard.
	burstUsage   = 2.5
	minBurstRate = 2 << 20
	// The width shrinks only when the rate, multiplied by narrowingMargin, would still need fewer partitions.
	narrowingMargin = 1.5
	// A stream is hot if it has more than 1/hotStreamDivisor of one partition's part of the tenant's traffic. Hashing
	// balances streams that are all smaller.
	hotStreamDivisor = 8

	// minRecordBytes is the least size of the parts into which a push is divided. A smaller record costs more in
	// messages and compression than it gains by keeping streams together; see journal/scaling.md.
	minRecordBytes = 256 << 10

	sketchSize     = 1024
	sketchHalfLife = 500 * time.Millisecond
)

// spreader decides how many partitions of its shard a tenant uses, and which of its streams are hot.
type spreader struct {
	// width is the number of leading partitions of the shard that are in use.
	width int
	// sketch is nil while width is 1.
	sketch *streamSketch
	// roundRobinCount counts the choices of the round-robin policy.
	roundRobinCount int
}

// updateWidth sets the width for the tenant's cluster-wide rate, with one partition for each partitionRate.
func (s *spreader) updateWidth(rate, partitionRate float64, limits tenant.Limits, shardSize int) {
	getWidth := func(rate float64) int {
		if rate > max(burstUsage*float64(limits.BaselineBytesPerSecond), minBurstRate) {
			return shardSize
		}
		return min(max(int(math.Ceil(rate/partitionRate)), 1), shardSize)
	}
	s.width = max(getWidth(rate), min(s.width, getWidth(rate*narrowingMargin)))
	if s.width == 1 || limits.Spreading == tenant.SpreadOff {
		s.sketch = nil
	} else if s.sketch == nil {
		s.sketch = new(streamSketch)
	}
}

// streamSketch estimates each stream's share of recent bytes, in constant memory. Streams that share a counter are
// overestimated, which at worst spreads a stream that did not need it.
type streamSketch struct {
	counters  [sketchSize]float32
	total     float32
	lastDecay time.Time
}

func (s *streamSketch) decay(now time.Time) {
	if elapsed := now.Sub(s.lastDecay); elapsed >= sketchHalfLife/2 {
		factor := float32(math.Exp2(-float64(elapsed) / float64(sketchHalfLife)))
		for i := range s.counters {
			s.counters[i] *= factor
		}
		s.total, s.lastDecay = s.total*factor, now
	}
}

func (s *streamSketch) add(streamHash uint64, byteCount int64) {
	s.counters[streamHash%sketchSize] += float32(byteCount)
	s.total += float32(byteCount)
}

func (s *streamSketch) isHot(streamHash uint64, width int) bool {
	return s.counters[streamHash%sketchSize]*float32(hotStreamDivisor*width) > s.total
}

// assignRuns divides runs among the partitions in use. The result is indexed like shard. All hot runs of a push go
// to one partition, chosen by policy. The others go, in bundles of minRecordBytes, to the partition that their keys hash to.
func (d *Distributor) assignRuns(r *ring.Ring, j *pushJob, runs []model.Run, rate float64) [][]model.Run {
	_, shard := r.GetWriteShard(j.state.id)
	now, s := time.Now(), &j.state.spreader
	j.state.mutex.Lock()
	defer j.state.mutex.Unlock()
	if s.updateWidth(rate, float64(d.config.PartitionBytesPerSecond), j.limits, len(shard)); s.width == 1 {
		return [][]model.Run{runs}
	}
	hashes, byteCounts := make([]uint64, len(runs)), make([]int64, len(runs))
	for i, run := range runs {
		hashes[i], byteCounts[i] = xxh3.Hash(run.Key), sumRawBytes(run.Entries)
	}
	if s.sketch != nil {
		s.sketch.decay(now)
		for i := range runs {
			s.sketch.add(hashes[i], byteCounts[i])
		}
	}
	indexes, hotIndex := make([]int, len(runs)), -1
	var bundle runBundle
	for i := range runs {
		if s.sketch == nil || !s.sketch.isHot(hashes[i], s.width) {
			bundle.add(i, hashes[i], byteCounts[i])
			if bundle.byteCount >= minRecordBytes || s.sketch == nil {
				bundle.assign(indexes, s.width)
			}
			continue
		}
		if hotIndex < 0 {
			hotIndex = d.selectHotPartition(r, shard[:s.width], j, now)
		}
		indexes[i] = hotIndex
		d.metrics.spreadRuns.Inc()
	}
	bundle.assign(indexes, s.width)
	groups := make([][]model.Run, s.width)
	for i, run := range runs {
		groups[indexes[i]] = append(groups[indexes[i]], run)
	}
	return groups
}

// runBundle collects runs that go to one partition. The same streams always hash to the same partition.
type runBundle struct {
	runIndexes []int
	hash       uint64
	byteCount  int64
}

func (b *runBundle) add(runIndex int, streamHash uint64, byteCount int64) {
	*b = runBundle{append(b.runIndexes, runIndex), b.hash + streamHash, b.byteCount + byteCount}
}

// assign sets the partition index of each run of the bundle, and empties it.
func (b *runBundle) assign(partitionIndexes []int, width int) {
	partitionIndex := ring.GetStreamIndex(b.hash, width)
	for _, runIndex := range b.runIndexes {
		partitionIndexes[runIndex] = partitionIndex
	}
	*b = runBundle{runIndexes: b.runIndexes[:0]}
}

// selectHotPartition returns an index in partitions. It skips those that are unlikely to reach a quorum.
//
// The random choice is seeded by the arrival time, which both attempts of a hedged push share. They therefore tend to
// pick one partition, whose flush drops the copies that every query would otherwise have to compare.
func (d *Distributor) selectHotPartition(r *ring.Ring, partitions []ring.Partition, j *pushJob, now time.Time) (selected int) {
	s, policy := &j.state.spreader, j.limits.Spreading
	var sampler loadSampler
	for range partitions {
		s.roundRobinCount++
		index := s.roundRobinCount % len(partitions)
		switch {
		case d.getCondition(r, partitions[index], now) >= conditionFailing:
		case policy == tenant.SpreadRoundRobin:
			return index
		case sampler.offer(d.partitions.get(partitions[index].ID, now).load, hashPlacement(j.request.Arrival, partitions[index].ID)):
			selected = index
		}
	}
	return selected
}

func hashPlacement(arrival int64, partition model.PartitionID) uint64 {
	var key [8]byte
	binary.LittleEndian.PutUint64(key[:], uint64(arrival))
	return xxh3.HashSeed(key[:], uint64(partition))
}
