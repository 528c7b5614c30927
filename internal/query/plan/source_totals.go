package plan

import "ringlog/internal/model"

// GetEntryCount returns the number of entries in the record or the section.
func (s Source) GetEntryCount() int64 {
	if s.Record != nil {
		return s.Record.EntryCount
	}
	return s.Section.Summary.EntryCount
}

// CountEntries returns the number of entries in sources, including copies.
func CountEntries(sources []Source) (count int64) {
	for _, source := range sources {
		count += source.GetEntryCount()
	}
	return count
}

// GetTimeRange returns the smallest range that covers sources.
func GetTimeRange(sources []Source) model.TimeRange {
	timeRange := model.EmptyTimeRange
	for _, source := range sources {
		timeRange = timeRange.Union(source.GetTimeRange())
	}
	return timeRange
}
