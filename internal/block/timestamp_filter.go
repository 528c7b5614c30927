package block

import (
	"math/bits"
	"slices"

	"ringlog/internal/model"
)

// A few late entries stretch the time range of a block over minutes, so most blocks that overlap a short range have no row in it.
// Their timestamps show that in a tenth of the time that the keys of their streams take.

// TimestampSet is an immutable set that is fast to test for absent timestamps.
type TimestampSet struct {
	sorted []int64
	// filter has the bit of locateBit for each of sorted.
	filter []uint64
}

// NewTimestampSet sorts and retains timestamps.
func NewTimestampSet(timestamps []int64) *TimestampSet {
	slices.Sort(timestamps)
	set := &TimestampSet{sorted: slices.Compact(timestamps)}
	set.filter = make([]uint64, len(set.sorted)+1)
	for _, timestamp := range set.sorted {
		index, mask := set.locateBit(timestamp)
		set.filter[index] |= mask
	}
	return set
}

func (t *TimestampSet) locateBit(timestamp int64) (index, mask uint64) {
	index, fraction := bits.Mul64(uint64(timestamp)*0x9E3779B97F4A7C15, uint64(len(t.filter)))
	return index, 1 << (fraction >> 58)
}

// Contains reports whether t has timestamp.
func (t *TimestampSet) Contains(timestamp int64) bool {
	if index, mask := t.locateBit(timestamp); t.filter[index]&mask == 0 {
		return false
	}
	_, isFound := slices.BinarySearch(t.sorted, timestamp)
	return isFound
}

// NarrowTimeRange restricts the following blocks to timeRange. A visitor may call it.
func (s *Scanner) NarrowTimeRange(timeRange model.TimeRange) {
	s.options.TimeRange = s.options.TimeRange.Intersect(timeRange)
}

// mayHaveSelectedTimestamp returns false if the options select no timestamp of r. It decodes no key.
func (s *Scanner) mayHaveSelectedTimestamp(r *Rows) (bool, error) {
	timeRange, required := s.options.TimeRange, s.options.Timestamps
	if isRecord := r.info.EntryCount == 0; isRecord || r.info.isVersion1() || required == nil && timeRange.ContainsRange(r.info.TimeRange) {
		return true, nil
	}
	if err := s.checkpoints.AddWork(blockWork); err != nil {
		return false, err
	}
	d, err := r.beginFrame(frameHead)
	if err != nil {
		return false, err
	}
	if r.keys.skip(&d.Decoder); d.Err() != nil {
		return false, d.Err()
	}
	if err := r.decodeColumns(); err != nil {
		return false, err
	}
	if err := r.decodeParts(PartTimestamps); err != nil {
		return false, err
	}
	return slices.ContainsFunc(r.Timestamps, func(timestamp int64) bool {
		return timeRange.Contains(timestamp) && (required == nil || required.Contains(timestamp))
	}), nil
}
