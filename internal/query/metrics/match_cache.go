package metrics

import (
	"slices"
	"sort"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/logql"
	"ringlog/internal/query/snapshot"
)

const (
	// A matchList may take minMatchListBytes, plus one byte for each rawBytesPerListByte that it saves from a scan.
	minMatchListBytes   = 16 << 10
	rawBytesPerListByte = 256
)

// matchKey identifies the rows of an object that pass the selector and the line filter of a leaf.
type matchKey struct {
	objectKey string
	query     logql.Canonical
	leafIndex int
}

// matchList holds what a count needs of those rows. It serves any steps, so a dashboard that repeats a filtered count scans only
// the objects that are new. Objects are immutable, so it is never out of date.
type matchList struct {
	// Key i has the entries up to ends[i]. A key may repeat.
	keys               frame.Strings
	ends               []int
	timestamps, levels []int64
}

func (m *matchList) addRows(rows *block.Rows) {
	for index, span := range rows.Spans {
		if index == 0 || span.Stream != rows.Spans[index-1].Stream {
			m.keys.Append(rows.GetKey(span.Stream))
			m.ends = append(m.ends, 0)
		}
		m.timestamps = append(m.timestamps, rows.Timestamps[span.From:span.To]...)
		m.levels = append(m.levels, rows.Levels[span.From:span.To]...)
		m.ends[len(m.ends)-1] = len(m.timestamps)
	}
}

func (m *matchList) getMemoryBytes() int64 {
	const structBytes = 256
	return int64(structBytes + 2*m.keys.Size() + 12*cap(m.ends) + 16*cap(m.timestamps))
}

func (s *scanTask) getMatchKey(section *snapshot.Section) matchKey {
	return matchKey{section.Key, s.parameters.Leaf.Query, s.parameters.Leaf.Index}
}

// countCachedMatches adds the sections whose matches are cached to the partial, and removes them from the task. It starts a list
// for each of the others that the task scans whole.
func (s *scanTask) countCachedMatches() error {
	sections := s.task.Sections
	s.task.Sections = nil
	for index, section := range sections {
		cached, isCached := s.matchCache.Get(s.getMatchKey(section))
		isCached = isCached && !s.parameters.Leaf.SkipsCachedResults
		if hasDeletions := s.task.HasDeletions(section.Key, section.Summary.TimeRange); hasDeletions || !isCached {
			if !hasDeletions && s.parameters.CachesMatches[index] && s.parameters.Cell.TimeRange.ContainsRange(section.Summary.TimeRange) {
				s.newMatches[section] = &matchList{}
			}
			s.task.Sections = append(s.task.Sections, section)
			continue
		}
		start := 0
		for stream, end := range cached.ends {
			if err := s.addMatches(cached.keys.Get(stream), cached.timestamps[start:end], cached.levels[start:end]); err != nil {
				return err
			}
			start = end
		}
	}
	return nil
}

// addMatches counts those entries of a stream that lie in the cell, which may be a part of the steps' range.
func (s *scanTask) addMatches(key []byte, timestamps, levels []int64) error {
	timeRange := s.parameters.Cell.TimeRange
	from, _ := slices.BinarySearch(timestamps, timeRange.Min)
	to := sort.Search(len(timestamps), func(index int) bool { return timestamps[index] > timeRange.Max })
	return s.leafPartial.AddColumns(key, timestamps[from:to], levels[from:to])
}

// recordMatches adds rows to the list of the current section, or abandons that list.
func (s *scanTask) recordMatches(rows *block.Rows) {
	if len(s.newMatches) == 0 {
		return
	}
	section := s.task.Sections[s.sourceCount]
	list := s.newMatches[section]
	if list == nil {
		return
	}
	list.addRows(rows)
	maxBytes := minMatchListBytes + section.Summary.RawBytes/rawBytesPerListByte
	if !s.leafPartial.IsDecidedByHead(rows) || list.getMemoryBytes() > maxBytes {
		delete(s.newMatches, section)
	}
}

// cacheMatches ends a scan that has succeeded.
func (s *scanTask) cacheMatches() {
	for section, list := range s.newMatches {
		key := s.getMatchKey(section)
		s.matchCache.Set(key, list, list.getMemoryBytes()+int64(len(key.objectKey)+len(key.query.Text)))
	}
}
