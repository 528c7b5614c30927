package block

import (
	"sort"

	"ringlog/internal/model"
)

// StreamStats summarizes the selected entries of one stream in one block.
type StreamStats struct {
	Key model.StreamKey
	// TimeRange is exact, unless ScanOptions.SkipTimes is set. It lies in one interval in either case.
	TimeRange            model.TimeRange
	EntryCount, RawBytes int64
}

// Intervals divides the time from Start on into intervals of Length nanoseconds. The zero value is one interval.
type Intervals struct {
	Start  int64 `cbor:"1,keyasint"`
	Length int64 `cbor:"2,keyasint"`
}

// GetIndex returns the index of the interval that holds timestamp, which must not be before Start.
func (i Intervals) GetIndex(timestamp int64) uint64 {
	if i.Length <= 0 {
		return 0
	}
	return uint64(timestamp-i.Start) / uint64(i.Length)
}

// VisitStreams calls visit for the selected rows of each stream in each of intervals, until visit returns an error.
func (r *Rows) VisitStreams(intervals Intervals, visit func(StreamStats) error) error {
	parts, bounds := PartSizes, r.GetTimeBounds()
	if bounds.Min < intervals.Start || intervals.GetIndex(bounds.Min) != intervals.GetIndex(bounds.Max) {
		parts |= PartTimestamps
	}
	if err := r.Load(parts); err != nil {
		return err
	}
	for _, remaining := range r.Spans {
		for remaining.From < remaining.To {
			rows := remaining
			if r.loaded&PartTimestamps != 0 {
				rows.To = rows.From + uint32(intervals.countFirstInterval(r.Timestamps[rows.From:rows.To]))
				bounds = r.getTimeRange(rows)
			}
			err := visit(StreamStats{
				Key: r.GetKey(rows.Stream), TimeRange: bounds,
				EntryCount: int64(rows.To - rows.From), RawBytes: r.CountRawBytes(rows),
			})
			if err != nil {
				return err
			}
			remaining.From = rows.To
		}
	}
	return nil
}

// countFirstInterval returns how many of the sorted, non-empty timestamps lie in the interval of the first one.
func (i Intervals) countFirstInterval(timestamps []int64) int {
	first := i.GetIndex(timestamps[0])
	if first == i.GetIndex(timestamps[len(timestamps)-1]) {
		return len(timestamps)
	}
	return sort.Search(len(timestamps), func(row int) bool { return i.GetIndex(timestamps[row]) > first })
}
