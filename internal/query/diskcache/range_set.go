package diskcache

import (
	"slices"
	"sort"
)

// diskBlockBytes is the unit in which common file systems allocate space.
const diskBlockBytes = 4 << 10

// interval is the offsets from start up to, but excluding, end.
type interval struct{ start, end int64 }

// GetEnd returns the offset after the last byte of r.
func (r Range) GetEnd() int64 { return r.Offset + int64(len(r.Data)) }

func (r Range) getInterval() interval { return interval{r.Offset, r.GetEnd()} }

// rangeSet is sorted intervals that neither overlap nor touch.
type rangeSet []interval

// findFirstReaching returns the index of the first interval whose end is at least offset.
func (s rangeSet) findFirstReaching(offset int64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].end >= offset })
}

func (s rangeSet) contains(other interval) bool {
	index := s.findFirstReaching(other.end)
	return index < len(s) && s[index].start <= other.start
}

func (s rangeSet) add(added interval) rangeSet {
	from := s.findFirstReaching(added.start)
	to := from
	for ; to < len(s) && s[to].start <= added.end; to++ {
		added = interval{min(added.start, s[to].start), max(added.end, s[to].end)}
	}
	return slices.Replace(s, from, to, added)
}

// countDiskBytes returns at least the size of the disk blocks that the intervals touch.
func (s rangeSet) countDiskBytes() (size int64) {
	for _, counted := range s {
		size += (counted.end/diskBlockBytes - counted.start/diskBlockBytes + 1) * diskBlockBytes
	}
	return size
}
