package metrics

import (
	"slices"
	"sort"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/model"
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
	groups []matchGroup
	size   int64
	// groupIndexes finds a group by its key while the list is built.
	groupIndexes map[string]int
}

// matchGroup holds the matches of the streams that differ only in labels which the leaf does not read. An object has a
// hundred streams of a service, and most counts one group.
type matchGroup struct {
	key                model.StreamKey
	timestamps, levels []int64
}

func (g *matchGroup) Len() int           { return len(g.timestamps) }
func (g *matchGroup) Less(a, b int) bool { return g.timestamps[a] < g.timestamps[b] }
func (g *matchGroup) Swap(a, b int) {
	g.timestamps[a], g.timestamps[b] = g.timestamps[b], g.timestamps[a]
	g.levels[a], g.levels[b] = g.levels[b], g.levels[a]
}

// addRows adds the selected rows. isRead reports whether the leaf reads a label.
func (m *matchList) addRows(rows *block.Rows, isRead func(name []byte) bool) {
	// matchBytes allows for the unused capacity of the slices.
	const groupBytes, matchBytes = 128, 24
	if m.groupIndexes == nil {
		m.groupIndexes = map[string]int{}
	}
	var key model.StreamKey
	for _, span := range rows.Spans {
		key = rows.GetKey(span.Stream).AppendSelected(key[:0], isRead)
		index, exists := m.groupIndexes[string(key)]
		if !exists {
			index, m.size = len(m.groups), m.size+int64(groupBytes+2*len(key))
			m.groups, m.groupIndexes[string(key)] = append(m.groups, matchGroup{key: slices.Clone(key)}), index
		}
		group := &m.groups[index]
		group.timestamps = append(group.timestamps, rows.Timestamps[span.From:span.To]...)
		group.levels = append(group.levels, rows.Levels[span.From:span.To]...)
		m.size += matchBytes * int64(span.To-span.From)
	}
}

func (s *scanTask) getMatchKey(section *snapshot.Section) matchKey {
	return matchKey{section.Key, s.parameters.Leaf.Query, s.parameters.Leaf.Index}
}

// countCachedMatches adds the sections whose matches are cached to the partial, and removes them from the task. It starts a list
// for each of the others that the task scans whole.
func (s *scanTask) countCachedMatches(leaf *logql.Leaf) error {
	names, readsAllLabels := leaf.Pipeline.GetLabelNames(), leaf.Pipeline.Columns().AllMetadata
	s.readsLabel = func(name []byte) bool {
		return readsAllLabels || slices.ContainsFunc(names, func(read string) bool { return read == string(name) })
	}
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
		for _, group := range cached.groups {
			if err := s.addMatches(group.key, group.timestamps, group.levels); err != nil {
				return err
			}
		}
	}
	return nil
}

// addMatches counts those entries of a group that lie in the cell, which may be a part of the steps' range.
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
	list.addRows(rows, s.readsLabel)
	maxBytes := minMatchListBytes + section.Summary.RawBytes/rawBytesPerListByte
	if !s.leafPartial.IsDecidedByHead(rows) || list.size > maxBytes {
		delete(s.newMatches, section)
	}
}

// cacheMatches ends a scan that has succeeded.
func (s *scanTask) cacheMatches() {
	for section, list := range s.newMatches {
		for index := range list.groups {
			sort.Sort(&list.groups[index])
		}
		key := s.getMatchKey(section)
		list.groupIndexes = nil
		s.matchCache.Set(key, list, list.size+int64(len(key.objectKey)+len(key.query.Text)))
	}
}
