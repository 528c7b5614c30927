package catalog

import (
	"context"

	"ringlog/internal/model"
)

// EstimateObjectCount returns an upper bound of the number of objects whose time range overlaps timeRange. The bound is at most
// negligibleCount, or at most an eighth above that number. It reads no page that is wholly within timeRange.
func (m *Manifest) EstimateObjectCount(ctx context.Context, timeRange model.TimeRange, negligibleCount int64) (int64, error) {
	var certainCount int64
	var undecided []pageReference
	for pages := []*page{&m.snapshot.Value.Tree}; ; {
		for _, parent := range pages {
			objects, children := parent.appendOverlapping(nil, nil, timeRange)
			certainCount += int64(len(objects))
			for _, child := range children {
				if child.TimeRange.Intersect(timeRange) == child.TimeRange {
					certainCount += child.ObjectCount
				} else {
					undecided = append(undecided, child)
				}
			}
		}
		maxCount := certainCount
		for _, child := range undecided {
			maxCount += child.ObjectCount
		}
		if maxCount <= max(negligibleCount, certainCount+certainCount/8) {
			return maxCount, nil
		}
		var err error
		count := min(len(undecided), maxParallelPageReads)
		if pages, err = m.getPages(ctx, undecided[:count]); err != nil {
			return 0, err
		}
		undecided = undecided[count:]
	}
}

// GetTimeRange returns the smallest range that contains the time ranges of all objects.
func (m *Manifest) GetTimeRange() model.TimeRange { return m.snapshot.Value.Tree.summarize().TimeRange }

// DivideTimeRange cuts timeRange into ascending parts that overlap at most maxCount objects each. A part exceeds maxCount if most
// of its objects span its middle.
func (m *Manifest) DivideTimeRange(ctx context.Context, timeRange model.TimeRange, maxCount int64) ([]model.TimeRange, error) {
	var err error
	estimateCount := func(part model.TimeRange) (count int64) {
		if err == nil {
			count, err = m.EstimateObjectCount(ctx, part, maxCount/8)
		}
		return count
	}
	parts := []model.TimeRange{timeRange}
	// lastCount is the number of objects that the last part has so far.
	var lastCount int64
	var addRange func(model.TimeRange, int64)
	addRange = func(added model.TimeRange, count int64) {
		if count > maxCount && added.Min < added.Max {
			middle := added.Min + int64(uint64(added.Max-added.Min)/2)
			first, second := model.TimeRange{Min: added.Min, Max: middle}, model.TimeRange{Min: middle + 1, Max: added.Max}
			if firstCount, secondCount := estimateCount(first), estimateCount(second); firstCount+secondCount <= count+count/2 {
				addRange(first, firstCount)
				addRange(second, secondCount)
				return
			}
		}
		if lastCount > 0 && count > 0 && lastCount+count > maxCount {
			parts[len(parts)-1].Max = added.Min - 1
			parts, lastCount = append(parts, model.TimeRange{Min: added.Min, Max: timeRange.Max}), 0
		}
		lastCount += count
	}
	addRange(timeRange, estimateCount(timeRange))
	return parts, err
}
