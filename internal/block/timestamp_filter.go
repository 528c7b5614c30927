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

func (t *TimestampSet) overlaps(timeRange model.TimeRange) bool {
	index, _ := slices.BinarySearch(t.sorted, timeRange.Min)
	return index < len(t.sorted) && t.sorted[index] <= timeRange.Max
}

// timeSlotBits divides the time range of a block into up to 1<<timeSlotBits slots.
const timeSlotBits = 9

// getTimeSlotShift returns the binary logarithm of the duration of a slot.
func getTimeSlotShift(bounds model.TimeRange) int {
	return max(bits.Len64(uint64(bounds.Max-bounds.Min))-timeSlotBits, 0)
}

// cacheTimeSlots caches the slots that have a timestamp of r.
func (s *Scanner) cacheTimeSlots(r *Rows) {
	block := r.getBitmapBlock()
	if block == nil {
		return
	}
	if _, isCached := s.options.Bitmaps.Get(block.getBitmapKey("")); isCached {
		return
	}
	bounds, slots := r.info.TimeRange, newBitmap(1<<timeSlotBits)
	shift := getTimeSlotShift(bounds)
	for _, timestamp := range r.Timestamps {
		if !bounds.Contains(timestamp) {
			return
		}
		slots.addIndex(int(uint64(timestamp-bounds.Min) >> shift))
	}
	s.setBitmap(block.Ref, "", slots)
}

// excludeByTimeSlots reports whether the cached slots of ref show that the options select none of its timestamps.
func (s *Scanner) excludeByTimeSlots(ref Ref) bool {
	timeRange, required, bounds := s.options.TimeRange, s.options.Timestamps, ref.Info.TimeRange
	if s.options.Bitmaps == nil || required == nil && timeRange.ContainsRange(bounds) {
		return false
	}
	slots, isCached := s.options.Bitmaps.Get(ref.getBitmapKey(""))
	shift := getTimeSlotShift(bounds)
	for slot := range slots.listIndexes() {
		start := bounds.Min + int64(slot)<<shift
		selected := timeRange.Intersect(model.TimeRange{Min: start, Max: start + int64(min(1<<shift-1, uint64(bounds.Max-start)))})
		if !selected.IsEmpty() && (required == nil || required.overlaps(selected)) {
			return false
		}
	}
	return isCached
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
	s.cacheTimeSlots(r)
	return slices.ContainsFunc(r.Timestamps, func(timestamp int64) bool {
		return timeRange.Contains(timestamp) && (required == nil || required.Contains(timestamp))
	}), nil
}
