package deduplicate

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"ringlog/internal/model"
	"ringlog/internal/query/plan"
)

// SelectBase returns objects of sources that share no entry with each other.
//
// Besides the checked objects, it takes each sorted run that overlaps none of them in time, and has more entries than all
// other sources that it overlaps. Each run counts whole, so two such runs cannot overlap: each would be larger than the
// other. A smaller run would not save fingerprints, since the sources around it would have to be probed against it.
func SelectBase(sources []plan.Source) []plan.Source {
	var checked []plan.Source
	var groups [][]plan.Source
	runs := map[uint64][]plan.Source{}
	for _, source := range sources {
		switch section := source.Section; {
		case section == nil || section.Object == nil:
			groups = append(groups, []plan.Source{source})
		case section.Object.IsChecked:
			checked = append(checked, source)
		default:
			runs[section.Object.SortedRun] = append(runs[section.Object.SortedRun], source)
		}
	}
	if len(runs) == 0 {
		return checked
	}
	checkedEntries := newOverlapCounter(slices.Collect(slices.Chunk(checked, 1)))
	uncheckedEntries := newOverlapCounter(slices.AppendSeq(groups, maps.Values(runs)))
	base := checked
	for _, run := range runs {
		timeRange := plan.GetTimeRange(run)
		if checkedEntries.countOverlapping(timeRange) == 0 && 2*plan.CountEntries(run) > uncheckedEntries.countOverlapping(timeRange) {
			base = append(base, run...)
		}
	}
	return base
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
