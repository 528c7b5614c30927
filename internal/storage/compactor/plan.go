package compactor

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

const (
	dayNanoseconds = int64(24 * time.Hour)

	// tierFanIn sorted runs of one size tier are merged into one of the next tier, which is 2^tierBits times larger.
	tierFanIn = 1 << tierBits
	tierBits  = 3
	// firstTierBytes is the size below which all sorted runs belong to one tier.
	firstTierBytes = 256 << 10
	// sealedRunBytes is the input size from which a merge is the last one that background compaction does. A very large
	// tenant therefore keeps sorted runs that are short in time, and a query for one hour does not list a whole day.
	sealedRunBytes = 4 << 30

	// A query of all streams over a few seconds reads most of each sorted run that covers them. Publishing therefore cuts
	// a large tenant into time slices of at most maxSliceBytes, and a run of at least minSliceBytes joins no tier until
	// its entries are sliceLifetime old.
	maxSliceBytes = 32 << 20
	minSliceBytes = 8 << 20
	sliceLifetime = 3 * time.Hour

	// settleDelay is how long a past day must receive no data before it is merged to its final form.
	settleDelay = time.Hour
	// lateDataDelay replaces settleDelay if a large sorted run would be rewritten to add little late data.
	lateDataDelay = 24 * time.Hour
)

// getDay returns the number of the UTC day that contains timestamp.
func getDay(timestamp int64) int64 {
	if timestamp < 0 {
		return (timestamp+1)/dayNanoseconds - 1
	}
	return timestamp / dayNanoseconds
}

// getDayRange returns the timestamps of a day.
func getDayRange(day int64) model.TimeRange {
	timeRange := model.TimeRange{Min: day * dayNanoseconds, Max: (day+1)*dayNanoseconds - 1}
	if day == getDay(math.MinInt64) {
		timeRange.Min = math.MinInt64
	}
	if day == getDay(math.MaxInt64) {
		timeRange.Max = math.MaxInt64
	}
	return timeRange
}

// sortedRun is the objects with one catalog.Object.SortedRun, in order. All its entries lie in one day.
type sortedRun struct {
	objects   []catalog.Object
	size      int64
	timeRange model.TimeRange
	createdAt time.Time
	isDense   bool
}

// groupSortedRuns returns the sorted runs of objects, smallest first. It reorders objects.
func groupSortedRuns(objects []catalog.Object) []sortedRun {
	slices.SortFunc(objects, func(a, b catalog.Object) int {
		return cmp.Or(cmp.Compare(a.SortedRun, b.SortedRun), cmp.Compare(a.ID.Sequence, b.ID.Sequence))
	})
	var runs []sortedRun
	for index, object := range objects {
		if index == 0 || object.SortedRun != objects[index-1].SortedRun {
			runs = append(runs, sortedRun{
				timeRange: model.EmptyTimeRange, createdAt: time.Unix(object.CreatedAt, 0), isDense: object.IsDense,
			})
		}
		run := &runs[len(runs)-1]
		run.objects = objects[index-len(run.objects) : index+1]
		run.size += object.Size
		run.timeRange = run.timeRange.Union(object.Section.TimeRange)
	}
	slices.SortStableFunc(runs, func(a, b sortedRun) int { return cmp.Compare(a.size, b.size) })
	return runs
}

func sumRunBytes(runs []sortedRun) (size int64) {
	for _, run := range runs {
		size += run.size
	}
	return size
}

func newMergeInputs(runs []sortedRun) []mergeInput {
	inputs := make([]mergeInput, len(runs))
	for index, run := range runs {
		for _, object := range run.objects {
			inputs[index] = append(inputs[index], storedSection{
				key: object.Key(), section: object.Section, isDense: object.IsDense, minKey: object.MinKey, maxKey: object.MaxKey,
			})
		}
	}
	return inputs
}

func getSizeTier(size int64) int {
	return (bits.Len64(uint64(size/firstTierBytes)) + tierBits - 1) / tierBits
}

// selectBackgroundRuns returns the sorted runs of one day that are worth merging now, if any, and whether that gives
// the final form. runs is ordered by size. A run that was created after now joins no tier, so that a pass with a
// constant now ends even if runs keep arriving.
func selectBackgroundRuns(runs []sortedRun, day int64, now time.Time) (selected []sortedRun, isFinal bool) {
	if isFinalForm(runs) {
		return nil, false
	}
	lastChange := time.Unix(0, getDayRange(day).Max)
	for _, run := range runs {
		if run.createdAt.After(lastChange) {
			lastChange = run.createdAt
		}
	}
	delay := settleDelay
	if largest := runs[len(runs)-1]; largest.isDense && sumRunBytes(runs)-largest.size < largest.size/tierFanIn {
		delay = lateDataDelay
	}
	if now.Sub(lastChange) >= delay {
		return runs, true
	}
	runs = slices.DeleteFunc(runs, func(run sortedRun) bool {
		return run.createdAt.After(now) || run.size >= minSliceBytes && run.timeRange.Max > now.Add(-sliceLifetime).UnixNano()
	})
	for _, tier := range splitByTier(runs) {
		if len(tier) >= tierFanIn {
			selected = append(selected, tier...)
		}
	}
	return selected, false
}

// splitByTier cuts runs, which is ordered by size, into one slice for each size tier.
func splitByTier(runs []sortedRun) (tiers [][]sortedRun) {
	for start, end := 0, 0; start < len(runs); start = end {
		for end < len(runs) && getSizeTier(runs[end].size) == getSizeTier(runs[start].size) {
			end++
		}
		tiers = append(tiers, runs[start:end])
	}
	return tiers
}

// isFinalForm reports whether the sorted runs of one day are at most one, in the dense encoding.
func isFinalForm(runs []sortedRun) bool { return len(runs) == 0 || len(runs) == 1 && runs[0].isDense }

// selectFinalRuns returns the sorted runs of one day that must be rewritten to reach its final form, with only
// timestamps in retained.
func selectFinalRuns(runs []sortedRun, retained model.TimeRange) []sortedRun {
	if len(runs) == 0 || isFinalForm(runs) && runs[0].timeRange.Min >= retained.Min {
		return nil
	}
	return runs
}

// planMerges returns disjoint sets of runs that one merge each can take. runs is ordered by size, and is reordered.
//
// With isFinal, the goal is one run: if a merge cannot take all runs, it merges only as many of the smallest as let the
// next round do that. Otherwise each merge stays within a tier.
func planMerges(runs []sortedRun, isFinal bool, budget memoryBudget) (merges [][]sortedRun) {
	getFanIn := func(runs []sortedRun) int {
		return min(len(runs), budget.getMaxFanIn(newMergeInputs(runs[:min(len(runs), maxMergeInputs)])))
	}
	tiers := splitByTier(runs)
	for _, tier := range tiers {
		// Merging neighbors in time gives runs that few queries overlap.
		slices.SortStableFunc(tier, func(a, b sortedRun) int { return cmp.Compare(a.timeRange.Min, b.timeRange.Min) })
	}
	if !isFinal {
		for _, tier := range tiers {
			for len(tier) >= tierFanIn {
				count := getFanIn(tier)
				merges, tier = append(merges, tier[:count]), tier[count:]
			}
		}
		return merges
	}
	excessCount := len(runs) - getFanIn(runs)
	if excessCount == 0 && len(runs) > 0 {
		return [][]sortedRun{runs}
	}
	for excessCount > 0 && len(runs) > 1 {
		count := min(getFanIn(runs), excessCount+1)
		merges, runs, excessCount = append(merges, runs[:count]), runs[count:], excessCount-(count-1)
	}
	return merges
}
