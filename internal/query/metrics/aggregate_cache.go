package metrics

import (
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/logql/metric"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
)

// A worker caches the aggregate of each object of a base, so the refresh of a dashboard scans only the new objects and those at
// the ends of its range. No entry of the cache is ever out of date:
//
//   - Objects are immutable. Late lines and resends are in other sources, whose copies the coordinator subtracts each time.
//   - Retention and the ends of the range shorten the time range of the key.
//   - An object with deletions, and a query that calls now, bypass the cache.

const (
	// A cached aggregate may take minAggregateBytes, plus one byte for each rawBytesPerAggregateByte that it saves from a scan.
	minAggregateBytes        = 64 << 10
	rawBytesPerAggregateByte = 16
	// maxSectionPartialBytes bounds the memory and the work that caching adds to a query with very many series.
	maxSectionPartialBytes = 2 << 20
	aggregateKeyBytes      = 256
)

// aggregateKey identifies the aggregate of the entries of an object that lie in timeRange.
type aggregateKey struct {
	matchKey
	timeRange model.TimeRange
	alignment metric.Alignment
}

func (s *scanTask) getAggregateKey(section *snapshot.Section) (key aggregateKey, basePane int32, isCacheable bool) {
	key = aggregateKey{matchKey: s.getMatchKey(section), timeRange: section.Summary.TimeRange.Intersect(s.parameters.Cell.TimeRange)}
	key.alignment, basePane, isCacheable = s.leafPartial.GetAlignment(key.timeRange)
	return key, basePane, isCacheable && !s.task.HasDeletions(section.Key, key.timeRange)
}

// mergeCachedAggregates adds the sections whose aggregates are cached to the partial, and removes them from the task. The
// others are then scanned into sectionPartial.
func (s *scanTask) mergeCachedAggregates(sectionPartial *logql.Partial) (err error) {
	if name := &s.parameters.Leaf; !s.parameters.IsBase || len(name.Filters) > 0 || name.Query.CurrentTime != 0 {
		return nil
	}
	s.sectionPartial = sectionPartial
	s.task.Sections = slices.DeleteFunc(slices.Clone(s.task.Sections), func(section *snapshot.Section) bool {
		key, basePane, isCacheable := s.getAggregateKey(section)
		if err != nil || !isCacheable || s.parameters.Leaf.SkipsCachedResults {
			return false
		}
		fragment, isCached := s.aggregates.Get(key)
		if isCached {
			delete(s.newMatches, section) // No scan would fill the list.
			if err = s.leafPartial.MergeFragment(fragment, basePane); err == nil {
				err = s.checkSize()
			}
		}
		return isCached
	})
	return err
}

// aggregateRows adds rows of the current source to the result.
func (s *scanTask) aggregateRows(rows *block.Rows) error {
	if s.sectionPartial == nil {
		return s.partial.AddRows(rows)
	}
	err := s.sectionPartial.AddRows(rows)
	if err != nil || s.sectionPartial.Size() <= min(maxSectionPartialBytes, s.task.GetGuaranteedResultBytes()/2) {
		return err
	}
	fragment := s.sectionPartial.ExtractFragment(0)
	s.sectionPartial = nil
	return s.leafPartial.MergeFragment(fragment, 0)
}

// endSection follows the complete scan of the current source, which is a section.
func (s *scanTask) endSection() error {
	defer s.endSource()
	if s.sectionPartial == nil {
		return nil
	}
	section := s.task.Sections[s.sourceCount]
	key, basePane, isCacheable := s.getAggregateKey(section)
	fragment := s.sectionPartial.ExtractFragment(basePane)
	// A list of matches serves every alignment.
	hasMatchList := s.newMatches[section] != nil
	if isCacheable && !hasMatchList && fragment.Size() <= minAggregateBytes+section.Summary.RawBytes/rawBytesPerAggregateByte {
		s.aggregates.Set(key, fragment, fragment.Size()+int64(aggregateKeyBytes+len(key.objectKey)+len(key.query.Text)))
	}
	if err := s.leafPartial.MergeFragment(fragment, basePane); err != nil {
		return err
	}
	return s.checkSize()
}
