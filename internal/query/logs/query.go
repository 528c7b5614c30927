package logs

import (
	"context"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
)

const (
	// intervalPageEntries is the least number of entries that a query with an interval reads at a time.
	intervalPageEntries = 5000
	// minSeekCount searches for one entry take about as long as a page of intervalPageEntries.
	minSeekCount = 8
	// minPageDivisor gives the least size of a page, as a part of the largest result.
	minPageDivisor = 8
	// windowObjectCount is the number of a manifest's objects that a query lists first.
	windowObjectCount = 16 << 10
	// excludedEntryBytes allows for the copies of an identity in requests.
	excludedEntryBytes = 32
)

// logQuery finds the entries of one log query. Its methods return them in direction.
type logQuery struct {
	service         *Service
	query           *plan.Query
	canonical       logql.Canonical
	direction       Direction
	keepsAllEntries bool
	arrivals        *model.TimeRange
	// unfiltered is the selector alone if the filter depends on the level, and otherwise nil. See levels.go, also for excluded.
	unfiltered *logql.Canonical
	excluded   []uint64
	// scope holds the unexpired entries of all pages.
	scope wire.Cell
	// tracker covers the part of the time range that is being searched.
	tracker *snapshot.Tracker
	// usesPartitionTasks means that searches leave the records to those, and that tracker serves only the lookups of
	// some timestamps. isPartitionTask is set within such a task.
	usesPartitionTasks, isPartitionTask bool
	windowCount                         int
	// retainedBytes is the memory of the entries that earlier searches found.
	retainedBytes int64
	// latestArrival is the greatest Arrival of the copies that the searches and merges have seen.
	latestArrival int64
	cursor        cursorBuilder
}

func (l *logQuery) newScanParameters(bounds wire.Cell, limit int) scanParameters {
	return scanParameters{Query: l.canonical, Cell: bounds, Direction: l.direction, Limit: limit, Arrivals: l.arrivals, Excluded: l.excluded}
}

// pageVisitor takes the next entries of the result, and adds what it keeps of them to retainedBytes. It alone refuses a result
// for its size, so the answer does not depend on which other entries a search has held.
type pageVisitor func([]*candidate) error

// advance returns the part of bounds that is at least distance, which is positive, past timestamp.
func (l *logQuery) advance(bounds wire.Cell, timestamp, distance int64) wire.Cell {
	switch timeRange := &bounds.TimeRange; {
	case l.direction == Backward && uint64(timestamp-timeRange.Min) >= uint64(distance):
		timeRange.Max = timestamp - distance
	case l.direction == Forward && uint64(timeRange.Max-timestamp) >= uint64(distance):
		timeRange.Min = timestamp + distance
	default:
		*timeRange = model.EmptyTimeRange
	}
	return bounds
}

// findSpaced visits up to limit entries, each the first that is at least interval past the previous one.
func (l *logQuery) findSpaced(ctx context.Context, bounds wire.Cell, limit int, interval time.Duration, visit pageVisitor) error {
	// Where an interval has a whole page of entries, seeking to each entry reads less than paging through all of them. A page
	// follows seekCount seeks, to find out whether that is still so. Their number doubles each time that it is.
	seekCount, remainingSeekCount := 0, 0
	for missingCount, pageLimit := limit, limit; missingCount > 0; {
		page, isTruncated, err := l.findFirst(ctx, bounds, pageLimit)
		if err != nil {
			return err
		}
		var spaced []*candidate
		for _, next := range page {
			if missingCount > 0 && bounds.TimeRange.Contains(next.Entry.Timestamp) {
				spaced, bounds = append(spaced, next.clone()), l.advance(bounds, next.Entry.Timestamp, int64(interval))
				missingCount--
			}
		}
		if err := visit(spaced); err != nil || len(page) < pageLimit && !isTruncated {
			return err
		}
		switch {
		case remainingSeekCount > 0:
			remainingSeekCount--
		case len(spaced) <= max(len(page)/intervalPageEntries, 1):
			seekCount = max(2*seekCount, minSeekCount)
			remainingSeekCount = seekCount
		default:
			seekCount = 0
		}
		if pageLimit = 1; remainingSeekCount == 0 {
			pageLimit = max(missingCount, intervalPageEntries)
		}
	}
	return nil
}

// trackWindow makes l.tracker cover all streams of l.scope at timestamp.
func (l *logQuery) trackWindow(ctx context.Context, timestamp int64) (err error) {
	if l.tracker == nil || !l.tracker.GetSnapshot().TimeRange.Contains(timestamp) {
		bounds := l.scope
		bounds.TimeRange = l.direction.startAt(bounds.TimeRange, timestamp)
		l.tracker, err = l.query.TrackLeadingSources(ctx, bounds, l.takeWindowLimit())
	}
	return err
}

// trackTimeRange makes l.tracker cover all streams of l.scope in timeRange.
func (l *logQuery) trackTimeRange(ctx context.Context, timeRange model.TimeRange) (err error) {
	if l.tracker != nil && l.tracker.GetSnapshot().TimeRange.ContainsRange(timeRange) {
		return nil
	}
	if !l.usesPartitionTasks && timeRange.Min == timeRange.Max {
		// The next search needs the rest of the window.
		return l.trackWindow(ctx, timeRange.Min)
	}
	l.tracker, err = l.query.TrackSources(ctx, wire.Cell{Keys: l.scope.Keys, TimeRange: timeRange})
	return err
}

// takeWindowLimit returns the size of the next window. A query that outlasts its first one probably needs its whole range, and each
// window costs it a listing and a phase. The further ones are therefore as large as the node's memory allows.
func (l *logQuery) takeWindowLimit() catalog.ListLimit {
	objectCount := float64(windowObjectCount)
	if l.windowCount++; l.windowCount > 1 {
		objectCount = max(objectCount, float64(l.query.GetUnaccountedSourceCount()))
	}
	return catalog.ListLimit{ObjectCount: int(objectCount/l.service.PhaseDivisor) + 1, IsBackward: l.direction == Backward}
}

// findFirst returns the first limit entries of bounds. If isTruncated, it has returned fewer, but at least one, because they
// would not have fit beside the retained entries.
func (l *logQuery) findFirst(ctx context.Context, bounds wire.Cell, limit int) (found []*candidate, isTruncated bool, _ error) {
	maxBytes := l.query.GetMaxResultBytes()
	maxBytes = max(maxBytes+1, l.retainedBytes+maxBytes/minPageDivisor)
	retainedBytes, excludedCount := l.retainedBytes, len(l.excluded)
	defer func() { l.retainedBytes = retainedBytes }()
	var records *recordResult
	for len(found) < limit && !isTruncated && !bounds.TimeRange.IsEmpty() {
		l.retainedBytes = retainedBytes + sumSizes(found...) + int64(excludedEntryBytes*len(l.excluded))
		// A limit that grows with the exclusions finds all of them in few searches.
		missingCount := limit - len(found)
		s := l.newSearch(l.newScanParameters(bounds, max(missingCount, min(2*(len(l.excluded)-excludedCount), MaxLimit))))
		s.collector.maxBytes = max(maxBytes-l.retainedBytes, 1)
		var err error
		if records == nil || records.narrow(bounds.TimeRange).IsEmpty() {
			if records, err = s.searchRecords(ctx); err != nil {
				return nil, false, err
			}
		}
		if err := s.selectWindow(ctx, records); err != nil {
			return nil, false, err
		}
		added, err := s.findExactly(ctx)
		if err != nil {
			return nil, false, err
		}
		if hasExcluded, err := l.excludeResentLevels(ctx, added, records == nil); err != nil {
			return nil, false, err
		} else if hasExcluded {
			records = nil
			continue
		}
		found, isTruncated = append(found, added[:min(len(added), missingCount)]...), s.collector.Limit < missingCount
		bounds = l.advance(bounds, l.direction.reverse().getFirstTimestamp(s.parameters.Cell.TimeRange), 1)
	}
	return found, isTruncated, nil
}

// selectWindow shortens the cell of s to a window of objects, and gives s its sources. If records is not nil, those are
// only objects, and s starts with the window's part of records.
func (s *search) selectWindow(ctx context.Context, records *recordResult) (err error) {
	window := &s.parameters.Cell.TimeRange
	if records == nil {
		err = s.trackWindow(ctx, s.direction.getFirstTimestamp(*window))
		s.tracker = s.logQuery.tracker
	} else {
		s.tracker, err = records.trackObjects(ctx, s.logQuery, s.parameters.Cell)
	}
	if err != nil {
		return err
	}
	*window = window.Intersect(s.tracker.GetSnapshot().TimeRange)
	if *window, s.isSurveyed, err = s.surveyWindow(ctx); err == nil && records != nil {
		records.moveWindowTo(s)
	}
	return err
}

// findExactly is collectFirst with the order of ties resolved.
func (s *search) findExactly(ctx context.Context) ([]*candidate, error) {
	collected, err := s.collectFirst(ctx)
	if err != nil {
		return nil, err
	}
	if s.direction == Backward && collected.FirstDiscarded != nil {
		return s.resolveTies(ctx, collected)
	}
	return collected.Candidates[:min(collected.Limit, len(collected.Candidates))], nil
}
