package replica

import (
	"cmp"
	"math"
	"slices"

	"ringlog/internal/model"
)

// recordsPerTimeGroup trades the size of a timeIndex against the records that a listing reads in vain.
const recordsPerTimeGroup = 64

// timeIndex bounds the timestamps of each group of one tenant's records that were stored consecutively. Reading a
// record's header is a cache miss, so without the index, a search for one new line would take time in proportion to the
// tenant's backlog.
//
// A dropped record changes nothing: the bounds of its group remain valid.
type timeIndex []timeGroup

type timeGroup struct {
	firstStoreNumber uint64
	recordCount      int
	timeRange        model.TimeRange
}

// addLastRecord returns the index after the last of records, which are all that the tenant has, was stored.
func (t timeIndex) addLastRecord(records []*Record) timeIndex {
	for len(t) > 1 && t[1].firstStoreNumber <= records[0].storeNumber {
		t = t[1:]
	}
	added := records[len(records)-1]
	if len(t) == 0 || t[len(t)-1].recordCount == recordsPerTimeGroup {
		t = append(t, timeGroup{firstStoreNumber: added.storeNumber, timeRange: model.EmptyTimeRange})
	}
	last := &t[len(t)-1]
	last.recordCount++
	last.timeRange = last.timeRange.Union(added.TimeRange)
	return t
}

// storeNumberRange includes from and excludes to.
type storeNumberRange struct{ from, to uint64 }

// findCandidates returns ascending ranges with all records that overlap timeRange.
func (t timeIndex) findCandidates(timeRange model.TimeRange) (ranges []storeNumberRange) {
	for index, group := range t {
		if !group.timeRange.Overlaps(timeRange) {
			continue
		}
		if len(ranges) == 0 || ranges[len(ranges)-1].to != group.firstStoreNumber {
			ranges = append(ranges, storeNumberRange{from: group.firstStoreNumber})
		}
		last := &ranges[len(ranges)-1]
		if last.to = math.MaxUint64; index+1 < len(t) {
			last.to = t[index+1].firstStoreNumber
		}
	}
	return ranges
}

// selectRecords returns the part of records, which is in the order of storing, that lies in r.
func (r storeNumberRange) selectRecords(records []*Record) []*Record {
	findIndex := func(storeNumber uint64) int {
		index, _ := slices.BinarySearchFunc(records, storeNumber, func(record *Record, storeNumber uint64) int {
			return cmp.Compare(record.storeNumber, storeNumber)
		})
		return index
	}
	return records[findIndex(r.from):findIndex(r.to)]
}
