package logs

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/status"
)

const (
	// intervalPageEntries is the least number of entries that a query with an interval reads at a time.
	intervalPageEntries = 5000
	// minSeekCount searches for one entry take about as long as a page of intervalPageEntries.
	minSeekCount = 8
	// maxCollectedSkip is the number of skipped entries that are cheaper to collect than to count by a merge.
	maxCollectedSkip = 16
	// minPageDivisor gives the least size of a page, as a part of the largest result.
	minPageDivisor = 8
	// windowObjectCount is the number of a manifest's objects that a query lists at a time.
	windowObjectCount = 16 << 10
)

// logQuery finds the entries of one log query. Its methods return them in direction.
type logQuery struct {
	service         *Service
	query           *plan.Query
	canonical       logql.Canonical
	direction       Direction
	keepsAllEntries bool
	arrivals        *model.TimeRange
	// tracker covers the part of the time range that is being searched.
	tracker *snapshot.Tracker
	// retainedBytes is the memory of the entries that earlier searches found.
	retainedBytes int64
}

func (l *logQuery) newScanParameters(bounds wire.Cell, limit int) scanParameters {
	return scanParameters{Query: l.canonical, Cell: bounds, Direction: l.direction, Limit: limit, Arrivals: l.arrivals}
}

// pageVisitor takes the next entries of the result, and adds what it keeps of them to retainedBytes. It alone refuses a result
// for its size, so the answer does not depend on which other entries a search has held.
type pageVisitor func([]*candidate) error

func (l *logQuery) findEntries(ctx context.Context, scope wire.Cell, request *Request, visit pageVisitor) error {
	if request.Interval > 0 {
		return l.findSpaced(ctx, scope, request.Limit, request.Interval, visit)
	}
	return l.findAfter(ctx, scope, request.Skip, request.Limit, visit)
}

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

// findAfter visits up to limit entries that follow the first skip.
func (l *logQuery) findAfter(ctx context.Context, bounds wire.Cell, skip, limit int, visit pageVisitor) error {
	for mergesTies := skip > maxCollectedSkip; limit > 0 && !bounds.TimeRange.IsEmpty(); {
		var page []*candidate
		var err error
		if mergesTies {
			page, bounds, skip, err = l.mergeFirstTies(ctx, bounds, skip, limit)
			mergesTies = false
		} else {
			page, bounds, mergesTies, err = l.findWholeTimestamps(ctx, bounds, skip, limit)
			skippedCount := min(skip, len(page))
			page, skip = slices.Delete(page, 0, skippedCount), skip-skippedCount
		}
		if err == nil {
			limit -= len(page)
			err = visit(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeFirstTies returns up to limit entries of the first timestamp of bounds that follow the first skip, and what remains
// of bounds and skip.
func (l *logQuery) mergeFirstTies(ctx context.Context, bounds wire.Cell, skip, limit int) (_ []*candidate, rest wire.Cell, remainingSkip int, _ error) {
	if err := l.trackWindow(ctx, bounds); err != nil {
		return nil, rest, 0, err
	}
	timestamp := l.direction.getFirstTimestamp(bounds.TimeRange)
	ties, err := l.readTieWindow(ctx, wire.Cell{Keys: bounds.Keys, TimeRange: model.TimeRange{Min: timestamp, Max: timestamp}}, skip, limit, 0)
	if remainingSkip = max(skip-ties.MatchCount, 0); err == nil && remainingSkip > MaxLimit {
		err = status.Errorf(status.InvalidArgument,
			"skip exceeds the %d entries at the first timestamp of the range by more than %d", ties.MatchCount, MaxLimit)
	}
	return ties.Candidates, l.advance(bounds, timestamp, 1), remainingSkip, err
}

// findWholeTimestamps returns the first skip+limit entries of bounds. If they are too large, the page ends before a timestamp,
// at which rest begins. mustMerge means that the entries of that timestamp alone are too large.
func (l *logQuery) findWholeTimestamps(ctx context.Context, bounds wire.Cell, skip, limit int) (page []*candidate, rest wire.Cell, mustMerge bool, err error) {
	page, isTruncated, err := l.findFirst(ctx, bounds, skip+limit)
	if err != nil || !isTruncated {
		return page, wire.Cell{TimeRange: model.EmptyTimeRange}, false, err
	}
	lastTimestamp := page[len(page)-1].Entry.Timestamp
	bounds.TimeRange = l.direction.startAt(bounds.TimeRange, lastTimestamp)
	if page[0].Entry.Timestamp == lastTimestamp {
		// The merge would fail in the same way, at a higher cost.
		return nil, bounds, true, l.query.ReserveResult(l.retainedBytes + sumSizes(page[min(skip, len(page)):]...))
	}
	return slices.DeleteFunc(page, func(found *candidate) bool { return found.Entry.Timestamp == lastTimestamp }), bounds, false, nil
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

// trackWindow makes l.tracker cover the start of bounds, which is not empty.
func (l *logQuery) trackWindow(ctx context.Context, bounds wire.Cell) (err error) {
	if l.tracker == nil || !l.tracker.GetSnapshot().TimeRange.Contains(l.direction.getFirstTimestamp(bounds.TimeRange)) {
		limit := catalog.ListLimit{ObjectCount: int(windowObjectCount/l.service.PhaseDivisor) + 1, IsBackward: l.direction == Backward}
		l.tracker, err = l.query.TrackLeadingSources(ctx, bounds, limit)
	}
	return err
}

// findFirst returns the first limit entries of bounds. If isTruncated, it has returned fewer, but at least one, because they
// would not have fit beside the retained entries.
func (l *logQuery) findFirst(ctx context.Context, bounds wire.Cell, limit int) (found []*candidate, isTruncated bool, _ error) {
	maxBytes := l.query.GetMaxResultBytes()
	maxBytes = max(maxBytes+1, l.retainedBytes+maxBytes/minPageDivisor)
	retainedBytes := l.retainedBytes
	defer func() { l.retainedBytes = retainedBytes }()
	for len(found) < limit && !isTruncated && !bounds.TimeRange.IsEmpty() {
		if err := l.trackWindow(ctx, bounds); err != nil {
			return nil, false, err
		}
		l.retainedBytes = retainedBytes + sumSizes(found...)
		s := l.newSearch(l.newScanParameters(bounds, limit-len(found)))
		s.collector.maxBytes = max(maxBytes-l.retainedBytes, 1)
		window := &s.parameters.Cell
		window.TimeRange = window.TimeRange.Intersect(l.tracker.GetSnapshot().TimeRange)
		var err error
		if window.TimeRange, s.isSurveyed, err = l.surveyWindow(ctx, s.parameters); err != nil {
			return nil, false, err
		}
		added, err := s.findExactly(ctx)
		if err != nil {
			return nil, false, err
		}
		found, isTruncated = append(found, added...), s.collector.Limit < s.parameters.Limit
		bounds = l.advance(bounds, l.direction.reverse().getFirstTimestamp(window.TimeRange), 1)
	}
	return found, isTruncated, nil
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
