package deduplicate

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"ringlog/internal/model"
	"ringlog/internal/query/plan"
)

// SelectBase returns objects of sources that share no entry with each other, and the other sources in their order.
//
// Besides the checked objects, it takes each sorted run that overlaps none of them in time, and has more entries than all
// other sources that it overlaps. Each run counts whole, so two such runs cannot overlap: each would be larger than the
// other. A smaller run would not save fingerprints, since the sources around it would have to be probed against it.
func SelectBase(sources []plan.Source) (base, others []plan.Source) {
	runs := map[uint64][]plan.Source{}
	for _, source := range sources {
		if source.IsChecked() {
			base = append(base, source)
			continue
		}
		others = append(others, source)
		if section := source.Section; section != nil && section.Object != nil {
			runs[section.Object.SortedRun] = append(runs[section.Object.SortedRun], source)
		}
	}
	if len(runs) == 0 {
		return base, others
	}
	// Only the sources that overlap a run matter. A large tenant has few runs, and 100,000 checked objects and records.
	runsRange := model.EmptyTimeRange
	for _, run := range runs {
		runsRange = runsRange.Union(plan.GetTimeRange(run))
	}
	var checkedGroups, uncheckedGroups [][]plan.Source
	for index, source := range sources {
		switch {
		case !source.GetTimeRange().Overlaps(runsRange):
		case source.IsChecked():
			checkedGroups = append(checkedGroups, sources[index:index+1])
		case source.Section == nil || source.Section.Object == nil:
			uncheckedGroups = append(uncheckedGroups, sources[index:index+1])
		}
	}
	checkedEntries := newOverlapCounter(checkedGroups)
	uncheckedEntries := newOverlapCounter(slices.AppendSeq(uncheckedGroups, maps.Values(runs)))
	maps.DeleteFunc(runs, func(_ uint64, run []plan.Source) bool {
		timeRange := plan.GetTimeRange(run)
		return checkedEntries.countOverlapping(timeRange) > 0 ||
			2*plan.CountEntries(run) <= uncheckedEntries.countOverlapping(timeRange)
	})
	for _, run := range runs {
		base = append(base, run...)
	}
	return base, slices.DeleteFunc(others, func(source plan.Source) bool {
		return source.Section != nil && source.Section.Object != nil && runs[source.Section.Object.SortedRun] != nil
	})
}

// timeBound is the first or the last timestamp of a group of sources.
type timeBound struct {
	timestamp int64
	// entryCount includes the groups of the preceding bounds.
	entryCount int64
}

// overlapCounter counts the entries of the groups that overlap a time range, in logarithmic time.
type overlapCounter struct {
	// Both are sorted, after an initial zero element.
	starts, ends []timeBound
}

func newOverlapCounter(groups [][]plan.Source) overlapCounter {
	c := overlapCounter{make([]timeBound, 1, len(groups)+1), make([]timeBound, 1, len(groups)+1)}
	for _, group := range groups {
		timeRange, entryCount := plan.GetTimeRange(group), plan.CountEntries(group)
		c.starts = append(c.starts, timeBound{timeRange.Min, entryCount})
		c.ends = append(c.ends, timeBound{timeRange.Max, entryCount})
	}
	for _, bounds := range [][]timeBound{c.starts, c.ends} {
		slices.SortFunc(bounds[1:], func(a, b timeBound) int { return cmp.Compare(a.timestamp, b.timestamp) })
		for index := 1; index < len(bounds); index++ {
			bounds[index].entryCount += bounds[index-1].entryCount
		}
	}
	return c
}

func (c overlapCounter) countOverlapping(timeRange model.TimeRange) int64 {
	started := sort.Search(len(c.starts)-1, func(index int) bool { return c.starts[index+1].timestamp > timeRange.Max })
	ended := sort.Search(len(c.ends)-1, func(index int) bool { return c.ends[index+1].timestamp >= timeRange.Min })
	return c.starts[started].entryCount - c.ends[ended].entryCount
}
