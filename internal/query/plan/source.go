package plan

import (
	"maps"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
)

// Source is either a section or a record.
type Source struct {
	Section *snapshot.Section
	Record  *quorum.ListedRecord
}

// SourceKey identifies a source across snapshots.
type SourceKey struct {
	objectKey string
	record    quorum.RecordKey
}

// ListSources returns the records of listed, and then its sections in the order of their keys.
func ListSources(listed *snapshot.Snapshot) []Source {
	sources := make([]Source, 0, len(listed.Records)+len(listed.Sections))
	for _, record := range listed.Records {
		sources = append(sources, Source{Record: record})
	}
	for _, key := range slices.Sorted(maps.Keys(listed.Sections)) {
		sources = append(sources, Source{Section: listed.Sections[key]})
	}
	return sources
}

// GetKey returns the identity of s.
func (s Source) GetKey() SourceKey {
	if s.Record != nil {
		return SourceKey{record: s.Record.GetKey()}
	}
	return SourceKey{objectKey: s.Section.Key}
}

// GetTimeRange returns the bounds of the timestamps of s.
func (s Source) GetTimeRange() model.TimeRange {
	if s.Record != nil {
		return s.Record.TimeRange
	}
	return s.Section.Summary.TimeRange
}

// GetEntryCount returns the number of the entries of s.
func (s Source) GetEntryCount() int64 {
	if s.Record != nil {
		return s.Record.EntryCount
	}
	return s.Section.Summary.EntryCount
}

// GetRawBytes returns the size of the lines and the metadata of s.
func (s Source) GetRawBytes() int64 {
	if s.Record != nil {
		return s.Record.RawBytes
	}
	return s.Section.Summary.RawBytes
}

// entryWeight stands for the cost of an entry without its line, and minSectionWeight for that of opening a section.
const (
	entryWeight      = 64
	minSectionWeight = 1 << 20
)

// GetWeight returns the uncompressed bytes whose scan costs as much as that of s.
func (s Source) GetWeight() int64 {
	weight := s.GetRawBytes() + s.GetEntryCount()*entryWeight
	if s.Section != nil {
		return max(weight, minSectionWeight)
	}
	return weight
}
