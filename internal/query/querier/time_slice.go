package querier

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
)

// sliceSource is a section or a record.
type sliceSource struct {
	density
	section *snapshot.Section
	record  *quorum.ListedRecord
	hash    xxh3.Uint128
}

func newSectionSliceSource(listed *snapshot.Section, selected density) *sliceSource {
	return &sliceSource{density: selected, section: listed, hash: xxh3.HashString128(listed.Key)}
}

func newRecordSliceSource(record *quorum.ListedRecord) *sliceSource {
	name := binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(record.Partition))
	name = binary.BigEndian.AppendUint64(append(name, record.ID.Writer[:]...), record.ID.Sequence)
	return &sliceSource{
		density: density{TimeRange: record.TimeRange, EntryCount: record.EntryCount, BlockDuration: getDuration(record.TimeRange)},
		record:  record, hash: xxh3.Hash128(name),
	}
}

// timeSlice is a time range whose length is a power of two and divides its start, and the sources that overlap it.
// Queries over different ranges therefore arrive at the same slices.
type timeSlice struct {
	timeRange model.TimeRange
	sources   []*sliceSource
	weight    float64
	// affinityStart is the start of the longest slice that contains this one and is light enough to be scanned whole.
	// The slices at the end of a moving range grow into that slice, so they need the same heads on the same worker.
	affinityStart *int64
}

func newTimeSlice(timeRange model.TimeRange, candidates []*sliceSource) timeSlice {
	slice := timeSlice{timeRange: timeRange}
	for _, source := range candidates {
		if source.TimeRange.Overlaps(timeRange) {
			slice.sources, slice.weight = append(slice.sources, source), slice.weight+source.estimateWeight(timeRange)
		}
	}
	return slice
}

// alignTimeRange returns the shortest range of a slice that contains timeRange.
func alignTimeRange(timeRange model.TimeRange) model.TimeRange {
	lengthBits := bits.Len64(uint64(timeRange.Min ^ timeRange.Max))
	if lengthBits == 64 {
		return model.AllTime
	}
	mask := int64(math.MaxInt64) >> (63 - lengthBits)
	return model.TimeRange{Min: timeRange.Min &^ mask, Max: timeRange.Max | mask}
}

// edgeWeightDivisor makes the slices at the ends of a query's range small, since they are scanned every time.
const edgeWeightDivisor = 8

// divide appends, in order, the non-empty slices within s that overlap queried. They weigh at most maxWeight, except
// where blocks are so long that both halves would scan most of them.
func (s timeSlice) divide(result []timeSlice, queried model.TimeRange, maxWeight float64) []timeSlice {
	if len(s.sources) == 0 || !s.timeRange.Overlaps(queried) {
		return result
	}
	if s.affinityStart == nil && s.weight <= maxWeight {
		s.affinityStart = new(s.timeRange.Min)
	}
	limit := maxWeight
	if !s.isWithin(queried) {
		limit /= edgeWeightDivisor
	}
	if s.weight <= limit || s.timeRange.Min == s.timeRange.Max {
		return append(result, s)
	}
	earlierCell, laterCell := cell{TimeRange: s.timeRange}.halveTime()
	earlier, later := newTimeSlice(earlierCell.TimeRange, s.sources), newTimeSlice(laterCell.TimeRange, s.sources)
	if (earlier.weight+later.weight-s.weight)*100 > s.weight*maxCutOverheadPercent {
		return append(result, s)
	}
	earlier.affinityStart, later.affinityStart = s.affinityStart, s.affinityStart
	return later.divide(earlier.divide(result, queried, maxWeight), queried, maxWeight)
}

func (s timeSlice) isWithin(timeRange model.TimeRange) bool {
	return timeRange.ContainsRange(s.timeRange)
}

// getAffinityKey returns a number that is equal for slices that should have the same worker.
func (s timeSlice) getAffinityKey() uint64 { return uint64(*cmp.Or(s.affinityStart, &s.timeRange.Min)) }

func (s timeSlice) hasRecords() bool {
	return slices.ContainsFunc(s.sources, func(source *sliceSource) bool { return source.record != nil })
}

// narrowSnapshot returns the part of taken that overlaps any of parts.
func narrowSnapshot(taken *snapshot.Snapshot, parts []timeSlice) *snapshot.Snapshot {
	narrowed, isAdded := &snapshot.Snapshot{Ring: taken.Ring, Sections: map[string]*snapshot.Section{}}, map[*sliceSource]bool{}
	for _, slice := range parts {
		for _, source := range slice.sources {
			if source.section != nil {
				narrowed.Sections[source.section.Key] = source.section
			} else if !isAdded[source] {
				narrowed.Records, isAdded[source] = append(narrowed.Records, source.record), true
			}
		}
	}
	return narrowed
}

// sliceKey identifies the content of a slice. Sources are immutable, so equal keys mean equal entries.
type sliceKey struct {
	_         struct{} `cbor:",toarray"`
	TimeRange model.TimeRange
	// SourceHash is the sum of the sources' hashes, which does not depend on their order.
	SourceHash [2]uint64
}

func (s timeSlice) getKey() sliceKey {
	key := sliceKey{TimeRange: s.timeRange}
	for _, source := range s.sources {
		key.SourceHash[0] += source.hash.Lo
		key.SourceHash[1] += source.hash.Hi
	}
	return key
}

// mayHaveCopies reports whether two sources of s could hold the same entry.
func (s timeSlice) mayHaveCopies() bool {
	if s.hasRecords() {
		return true
	}
	var sections []*snapshot.Section
	for _, source := range s.sources {
		sections = append(sections, source.section)
	}
	return mayShareEntries(sections)
}
