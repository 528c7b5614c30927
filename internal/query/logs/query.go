package logs

import (
	"cmp"
	"context"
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
	// maxCollectedSkip is the number of skipped entries that are cheaper to collect than to count by a merge.
	maxCollectedSkip = 16
	// windowObjectCount is the number of a manifest's objects that a query lists at a time.
	windowObjectCount = 16 << 10
)

// logQuery finds the entries of one log query. Its methods return them in direction.
type logQuery struct {
	service         *Service
	query           *plan.Query
	text            string
	direction       Direction
	keepsAllEntries bool
	arrivals        *model.TimeRange
	// tracker covers the part of the time range that is being searched.
	tracker *snapshot.Tracker
	// retainedBytes is the memory of the entries that earlier searches found.
	retainedBytes int64
}

func (l *logQuery) findEntries(ctx context.Context, scope wire.Cell, request *Request) ([]*candidate, error) {
	if request.Interval > 0 {
		return l.findSpaced(ctx, scope, request.Limit, request.Interval)
	}
	return l.findAfter(ctx, scope, request.Skip, request.Limit)
}

// materializeEntries runs the pipeline on the candidates, and releases each as it goes.
func (l *logQuery) materializeEntries(pipeline *logql.Pipeline, candidates []*candidate, checkpoint func() error) ([]logql.Entry, error) {
	processor, entries := pipeline.NewProcessor(), make([]logql.Entry, len(candidates))
	processor.SetCheckpoint(checkpoint)
	var size int64
	for index, found := range candidates {
		processor.SetStream(found.Key)
		entries[index] = processor.Materialize(found.getEntry())
		candidates[index] = nil
		size += int64(entries[index].EstimateBytes())
		if err := l.query.ReserveResult(size); err != nil {
			return nil, err
		}
		if err := cmp.Or(processor.Err(), checkpoint()); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func (l *logQuery) retain(candidates ...*candidate) error {
	l.retainedBytes += sumSizes(candidates...)
	return l.query.ReserveResult(l.retainedBytes)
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

// findAfter returns up to limit entries that follow the first skip.
func (l *logQuery) findAfter(ctx context.Context, bounds wire.Cell, skip, limit int) ([]*candidate, error) {
	var ties windowResult
	if skip > maxCollectedSkip && !bounds.TimeRange.IsEmpty() {
		timestamp := l.direction.getFirstTimestamp(bounds.TimeRange)
		err := l.trackWindow(ctx, bounds)
		if err != nil {
			return nil, err
		}
		ties, err = l.readTieWindow(ctx, wire.Cell{Keys: bounds.Keys, TimeRange: model.TimeRange{Min: timestamp, Max: timestamp}}, skip, limit)
		if err != nil || len(ties.Candidates) == limit {
			return ties.Candidates, err
		}
		if skip = max(skip-ties.MatchCount, 0); skip > MaxLimit {
			return nil, status.Errorf(status.InvalidArgument,
				"skip exceeds the %d entries at the first timestamp of the range by more than %d", ties.MatchCount, MaxLimit)
		}
		bounds = l.advance(bounds, timestamp, 1)
	}
	rest, err := l.findFirst(ctx, bounds, skip+limit-len(ties.Candidates))
	return append(ties.Candidates, rest[min(skip, len(rest)):]...), err
}

// findSpaced returns up to limit entries, each the first that is at least interval past the previous one.
func (l *logQuery) findSpaced(ctx context.Context, bounds wire.Cell, limit int, interval time.Duration) ([]*candidate, error) {
	var found []*candidate
	for pageLimit := limit; len(found) < limit; {
		page, err := l.findFirst(ctx, bounds, pageLimit)
		if err != nil {
			return nil, err
		}
		previousCount := len(found)
		for _, next := range page {
			if len(found) < limit && bounds.TimeRange.Contains(next.Entry.Timestamp) {
				found, bounds = append(found, next), l.advance(bounds, next.Entry.Timestamp, int64(interval))
			}
		}
		if err := l.retain(found[previousCount:]...); err != nil || len(page) < pageLimit {
			return found, err
		}
		// If a whole page lay within one interval, seeking to each entry reads less than paging through all of them.
		if pageLimit > 1 && len(found) == previousCount+1 {
			pageLimit = 1
		} else if pageLimit > 1 {
			pageLimit = max(limit, intervalPageEntries)
		}
	}
	return found, nil
}

// trackWindow makes l.tracker cover the start of bounds, which is not empty.
func (l *logQuery) trackWindow(ctx context.Context, bounds wire.Cell) (err error) {
	if l.tracker == nil || !l.tracker.GetSnapshot().TimeRange.Contains(l.direction.getFirstTimestamp(bounds.TimeRange)) {
		limit := catalog.ListLimit{ObjectCount: int(windowObjectCount/l.service.PhaseDivisor) + 1, IsBackward: l.direction == Backward}
		l.tracker, err = l.query.TrackLeadingSources(ctx, bounds, limit)
	}
	return err
}

// findFirst returns the first limit entries of bounds.
func (l *logQuery) findFirst(ctx context.Context, bounds wire.Cell, limit int) (found []*candidate, _ error) {
	retainedBytes := l.retainedBytes
	defer func() { l.retainedBytes = retainedBytes }()
	for len(found) < limit && !bounds.TimeRange.IsEmpty() {
		if err := l.trackWindow(ctx, bounds); err != nil {
			return nil, err
		}
		l.retainedBytes = retainedBytes + sumSizes(found...)
		s := l.newSearch(scanParameters{Query: l.text, Cell: bounds, Direction: l.direction, Limit: limit - len(found), Arrivals: l.arrivals})
		window := &s.parameters.Cell
		window.TimeRange = window.TimeRange.Intersect(l.tracker.GetSnapshot().TimeRange)
		var err error
		if window.TimeRange, s.isSurveyed, err = l.surveyWindow(ctx, s.parameters); err != nil {
			return nil, err
		}
		added, err := s.findExactly(ctx)
		if err != nil {
			return nil, err
		}
		found = append(found, added...)
		bounds = l.advance(bounds, l.direction.reverse().getFirstTimestamp(window.TimeRange), 1)
	}
	return found, nil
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
