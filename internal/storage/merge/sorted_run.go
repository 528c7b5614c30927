package merge

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

const dayNanoseconds = int64(24 * time.Hour)

// GetDay returns the number of the UTC day that contains timestamp.
func GetDay(timestamp int64) int64 {
	if timestamp < 0 {
		return (timestamp+1)/dayNanoseconds - 1
	}
	return timestamp / dayNanoseconds
}

// GetDayRange returns the timestamps of a day.
func GetDayRange(day int64) model.TimeRange {
	timeRange := model.TimeRange{Min: day * dayNanoseconds, Max: (day+1)*dayNanoseconds - 1}
	if day == GetDay(math.MinInt64) {
		timeRange.Min = math.MinInt64
	}
	if day == GetDay(math.MaxInt64) {
		timeRange.Max = math.MaxInt64
	}
	return timeRange
}

// SortedRun is the objects with one catalog.Object.SortedRun, in order. All its entries lie in one day.
type SortedRun struct {
	Objects   []catalog.Object
	Size      int64
	TimeRange model.TimeRange
	CreatedAt time.Time
	// IsDense, HasEarlierCopies and IsSpare are those of each object.
	IsDense, HasEarlierCopies, IsSpare bool
	// IsChecked is set if all objects are checked.
	IsChecked bool
	RawBytes  int64
}

// GroupSortedRuns returns the sorted runs of objects, smallest first. It reorders objects.
func GroupSortedRuns(objects []catalog.Object) []SortedRun {
	slices.SortFunc(objects, func(a, b catalog.Object) int {
		return cmp.Or(cmp.Compare(a.SortedRun, b.SortedRun), cmp.Compare(a.ID.Sequence, b.ID.Sequence))
	})
	var runs []SortedRun
	for index, object := range objects {
		if index == 0 || object.SortedRun != objects[index-1].SortedRun || object.IsSpare != objects[index-1].IsSpare {
			runs = append(runs, SortedRun{
				TimeRange: model.EmptyTimeRange, CreatedAt: time.Unix(object.CreatedAt, 0), IsDense: object.IsDense, IsChecked: true,
				HasEarlierCopies: object.HasEarlierCopies, IsSpare: object.IsSpare,
			})
		}
		run := &runs[len(runs)-1]
		run.Objects = objects[index-len(run.Objects) : index+1]
		run.Size += object.Size
		run.RawBytes += object.Section.RawBytes
		run.IsChecked = run.IsChecked && object.IsChecked
		run.TimeRange = run.TimeRange.Union(object.Section.TimeRange)
	}
	slices.SortStableFunc(runs, func(a, b SortedRun) int { return cmp.Compare(a.Size, b.Size) })
	return runs
}

// SumRunBytes returns the stored size of runs.
func SumRunBytes(runs []SortedRun) (size int64) {
	for _, run := range runs {
		size += run.Size
	}
	return size
}

// NewInputs returns one input for each run.
func NewInputs(runs []SortedRun) []Input {
	inputs := make([]Input, len(runs))
	for index, run := range runs {
		inputs[index] = NewInput(run.Objects)
	}
	return inputs
}

// NewInput returns the sections of objects.
func NewInput(objects []catalog.Object) (input Input) {
	for _, object := range objects {
		input = append(input, Section{
			Key: object.Key(), Summary: object.Section, IsDense: object.IsDense, IsJoined: object.IsJoined,
			IsPublishedOnTime: object.IsPublishedOnTime, minKey: object.MinKey, maxKey: object.MaxKey,
		})
	}
	return input
}
