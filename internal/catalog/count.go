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
