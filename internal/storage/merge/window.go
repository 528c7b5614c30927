package merge

import (
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
)

// windowOffsets holds the times, relative to a round's median, at which its output is cut. A late entry then widens no
// current block, and a search of a few seconds reads little besides them.
var windowOffsets = [...]time.Duration{-3 * time.Hour, -16 * time.Minute, -2 * time.Minute, -16 * time.Second, time.Minute, 3 * time.Hour}

// timeWindows holds, in order, the timestamps at which a new sorted run starts. One also starts with each day.
type timeWindows []int64

// newTimeWindows returns the windows of a round. They follow its entries and not the clock, so they also suit a backlog,
// or an import of old entries.
func newTimeWindows(inputs []Input) timeWindows {
	var latest []int64
	for _, stored := range slices.Concat(inputs...) {
		latest = append(latest, stored.Summary.TimeRange.Max)
		for index := range stored.Records {
			latest = append(latest, stored.Records[index].MaxTime)
		}
	}
	slices.Sort(latest)
	median := min(max(latest[len(latest)/2], math.MinInt64+dayNanoseconds), math.MaxInt64-dayNanoseconds)
	windows := make(timeWindows, len(windowOffsets))
	for index, offset := range windowOffsets {
		windows[index] = median + int64(offset)
	}
	return windows
}

// getProbedRange returns the timestamps that a round checks. Entries that lie further from the others may overlap any
// number of objects, so they are left to compaction, in the fast encoding.
func (w timeWindows) getProbedRange() model.TimeRange {
	if w == nil {
		return model.AllTime
	}
	return model.TimeRange{Min: w[0], Max: w[len(w)-1] - 1}
}

// getWindow returns the timestamps that share a sorted run with timestamp.
func (w timeWindows) getWindow(timestamp int64) model.TimeRange {
	window := GetDayRange(GetDay(timestamp))
	for _, start := range w {
		if start <= timestamp {
			window.Min = max(window.Min, start)
		} else {
			window.Max = min(window.Max, start-1)
		}
	}
	return window
}
