package logs

import (
	"context"
	"slices"
	"sort"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/query/plan"
)

// An entry has the level of its earliest copy. A resend has another one if an earlier release stored that copy, by other rules. Tasks
// filter before copies meet, so a filter on the level may keep only the resend. A query with such a filter therefore looks up the
// earliest copies of its results without the filter, and searches again without the entries whose level differs.
//
// The rules agree on nearly all lines, and only the others need that lookup.

// excludeResentLevels adds to l.excluded those of found whose earliest copy the filter rejects, and reports whether there are any.
// isTracked means that l.tracker covers found.
func (l *logQuery) excludeResentLevels(ctx context.Context, found []*candidate, isTracked bool,
) (hasExcluded bool, _ error) {
	if l.unfiltered == nil {
		return false, nil
	}
	suspects := slices.Clone(found)
	if isTracked {
		suspects = l.selectUnchecked(found)
	}
	suspects, err := l.selectChangedLevels(ctx, suspects)
	if err != nil || len(suspects) == 0 {
		return false, err
	}
	levels := map[uint64]model.Level{}
	parameters := scanParameters{Query: *l.unfiltered, Cell: l.scope, Direction: Forward}
	for _, suspect := range suspects {
		identity := suspect.getStored().HashIdentity()
		levels[identity] = suspect.Entry.Level
		parameters.Identities = append(parameters.Identities, identity)
		parameters.Timestamps = append(parameters.Timestamps, suspect.Entry.Timestamp)
	}
	slices.Sort(parameters.Identities)
	slices.Sort(parameters.Timestamps)
	parameters.Cell.TimeRange = model.TimeRange{Min: parameters.Timestamps[0], Max: slices.Max(parameters.Timestamps)}
	parameters.Limit = 2 * len(levels) // That leaves room for other entries with the same hashes.
	l.retainedBytes += sumSizes(found...)
	if err := l.trackTimeRange(ctx, parameters.Cell.TimeRange); err != nil {
		return false, err
	}
	collected, err := l.newSearch(parameters).collectFirst(ctx)
	if err != nil {
		return false, err
	}
	var excluded []uint64
	for _, first := range collected.Candidates {
		// The search would have returned this copy if it passed the filter.
		if identity := first.getStored().HashIdentity(); first.Entry.Level != levels[identity] {
			excluded = append(excluded, identity)
		}
	}
	// A hedged task may still read the previous slice.
	l.excluded = slices.Sorted(slices.Values(slices.Concat(l.excluded, excluded)))
	return len(excluded) > 0, nil
}

// FindEarlierLevels is for a live tail, which reads single copies. By HashIdentity, it returns the earliest copy of each of entries
// whose level differs from that copy's. The value is nil if request's query rejects that copy.
func (s *Service) FindEarlierLevels(ctx context.Context, request Request, entries []StoredEntry) (map[uint64]*model.Entry, error) {
	firstCopies, err := s.FindFirstCopies(ctx, request, entries)
	if err != nil {
		return nil, err
	}
	resends := indexByIdentity(entries)
	firstCopies = slices.DeleteFunc(firstCopies, func(first StoredEntry) bool {
		resend := resends[first.HashIdentity()]
		return first.Level == resend.Level || first.Arrival > resend.Arrival
	})
	earlier := indexByIdentity(firstCopies)
	if len(earlier) == 0 || !request.Query.Log.FiltersByLevel() {
		return earlier, nil
	}
	keptCopies, err := s.lookUpCopies(ctx, request, firstCopies, false)
	kept := indexByIdentity(keptCopies)
	for identity, first := range earlier {
		if kept[identity] == nil || kept[identity].Level != first.Level {
			earlier[identity] = nil
		}
	}
	return earlier, err
}

// matchesEarlierLevel reports whether processor would keep entry with another level that an earlier release may have given it.
func matchesEarlierLevel(processor *logql.Processor, key model.StreamKey, entry model.Entry) bool {
	storedLevel := entry.Level
	earlierLevel, isKnown := push.GetEarlierLevel(key, &entry)
	for entry.Level = range model.LevelCount {
		if entry.Level != storedLevel && (!isKnown || entry.Level == earlierLevel) && processor.Matches(&entry) {
			return true
		}
	}
	return false
}

func indexByIdentity(entries []StoredEntry) map[uint64]*model.Entry {
	byIdentity := make(map[uint64]*model.Entry, len(entries))
	for _, entry := range entries {
		byIdentity[entry.HashIdentity()] = entry.Entry
	}
	return byIdentity
}

// selectChangedLevels overwrites entries.
func (l *logQuery) selectChangedLevels(ctx context.Context, entries []*candidate) ([]*candidate, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	selected := entries[:0]
	err := l.query.RunWithCPU(ctx, func(checkpoint func() error) error {
		for _, entry := range entries {
			if push.HasChangedLevel(entry.Key, entry.getEntry()) {
				selected = append(selected, entry)
			}
			if err := checkpoint(); err != nil {
				return err
			}
		}
		return nil
	})
	return selected, err
}

// selectUnchecked returns those of found, which is in result order, whose timestamp is in a source that may share entries with others.
func (l *logQuery) selectUnchecked(found []*candidate) (selected []*candidate) {
	// depthChanges holds, for each index, the number of such sources that begin there, less those that end.
	depthChanges := make([]int, len(found)+1)
	countPreceding := func(rank int64, includesEqual bool) int {
		return sort.Search(len(found), func(index int) bool {
			own := l.direction.getRank(found[index].Entry.Timestamp)
			return own > rank || own == rank && !includesEqual
		})
	}
	for _, source := range plan.ListSources(l.tracker.GetSnapshot()) {
		if section := source.Section; section == nil || section.Object == nil || !section.Object.IsChecked {
			timeRange := source.GetTimeRange()
			a, b := l.direction.getRank(timeRange.Min), l.direction.getRank(timeRange.Max)
			depthChanges[countPreceding(min(a, b), false)]++
			depthChanges[countPreceding(max(a, b), true)]--
		}
	}
	depth := 0
	for index, entry := range found {
		if depth += depthChanges[index]; depth > 0 {
			selected = append(selected, entry)
		}
	}
	return selected
}

// keepTimestamps deselects the rows whose timestamp the sorted timestamps lacks.
func keepTimestamps(rows *block.Rows, timestamps []int64) {
	var kept []uint32
	for _, span := range rows.Spans {
		for row := span.From; row < span.To; row++ {
			if _, isListed := slices.BinarySearch(timestamps, rows.Timestamps[row]); isListed {
				kept = append(kept, row)
			}
		}
	}
	rows.KeepListedRows(kept)
}
