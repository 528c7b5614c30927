package querier

import (
	"context"
	"math"
	"slices"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/status"
)

// intervalPageEntries is the least number of entries that a query with an interval reads at a time.
const intervalPageEntries = 5000

// QueryLogs returns the first entries of a log query, over all streams.
func (q *Querier) QueryLogs(ctx context.Context, request LogRequest) (LogResult, error) {
	if err := request.validate(); err != nil {
		return LogResult{}, err
	}
	var entries []logql.Entry
	statistics, err := q.runQuery(ctx, logKind, request.Tenant, func(ctx context.Context, running *query) error {
		found, isForwarded, err := running.forwardLogQuery(ctx, &request)
		if !isForwarded {
			found, err = running.findEntries(ctx, &request)
		}
		if err == nil {
			entries, err = running.materializeEntries(request.Query.Log, found)
		}
		return err
	})
	return LogResult{entries, statistics}, err
}

// findEntries coordinates the search for the result of request.
func (q *query) findEntries(ctx context.Context, request *LogRequest) (_ []*candidate, err error) {
	selector := request.Query.Log.Selector()
	logs := &logQuery{
		cellPlanner: cellPlanner{q, pipelineName{Query: request.Query.String()}, selector}, direction: request.Direction,
	}
	scope := newScope(selector, q.clampToRetention(request.Tenant, request.TimeRange))
	if logs.sources, err = q.trackSources(ctx, scope); err != nil {
		return nil, err
	}
	if request.Interval > 0 {
		return logs.findSpaced(ctx, scope, request.Limit, request.Interval)
	}
	return logs.findAfter(ctx, scope, request.Skip, request.Limit)
}

func (r *LogRequest) validate() error {
	switch {
	case r.Query.Log == nil:
		return status.Errorf(status.InvalidArgument, "expected a log query, but this is a metric query")
	case r.Limit < 1 || r.Limit > MaxLogLimit:
		return status.Errorf(status.InvalidArgument, "limit is %d; it must be from 1 to %d", r.Limit, MaxLogLimit)
	case r.Skip < 0 || r.Skip > math.MaxInt-MaxLogLimit:
		return status.Errorf(status.InvalidArgument, "skip is %d, which is out of range", r.Skip)
	case r.Interval < 0:
		return status.Errorf(status.InvalidArgument, "interval is %s; it must not be negative", r.Interval)
	case r.Skip > 0 && r.Interval > 0:
		return status.Errorf(status.InvalidArgument, "skip and interval cannot be combined")
	}
	return nil
}

// materializeEntries runs the pipeline on the candidates, and releases each as it goes.
func (q *query) materializeEntries(pipeline *logql.Pipeline, candidates []*candidate) ([]logql.Entry, error) {
	processor, entries := pipeline.NewProcessor(), make([]logql.Entry, len(candidates))
	var size int64
	for index, found := range candidates {
		processor.SetStream(found.Key)
		entries[index], candidates[index] = processor.Materialize(found.getEntry()), nil
		size += int64(len(entries[index].Line))
		for _, label := range entries[index].Parsed {
			size += int64(len(label.Name) + len(label.Value))
		}
		if size > q.getMaxResultBytes() {
			return nil, q.newResultTooLargeError()
		}
	}
	return entries, nil
}

// logQuery finds the entries of a log query. Its methods return them in direction.
type logQuery struct {
	cellPlanner
	direction Direction
	// identities is as in entryParameters. It requires the direction Forward.
	identities []uint64
	sources    *snapshot.Tracker
	// retainedBytes is the memory of the entries that earlier searches found.
	retainedBytes int64
}

func (l *logQuery) retain(candidates ...*candidate) error {
	for _, found := range candidates {
		l.retainedBytes += found.getSize()
	}
	return l.reserveResultMemory(l.retainedBytes)
}

// advance returns the part of bounds that is at least distance, which is positive, past timestamp.
func (l *logQuery) advance(bounds cell, timestamp, distance int64) cell {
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
func (l *logQuery) findAfter(ctx context.Context, bounds cell, skip, limit int) ([]*candidate, error) {
	if skip == 0 || bounds.TimeRange.IsEmpty() {
		return l.findFirst(ctx, bounds, limit)
	}
	timestamp := l.direction.getFirstTimestamp(bounds.TimeRange)
	ties, tieCount, err := l.findTies(ctx, bounds, timestamp, skip, limit)
	if err != nil || len(ties) == limit {
		return ties, err
	}
	if skip = max(skip-tieCount, 0); skip > MaxLogLimit {
		return nil, status.Errorf(status.InvalidArgument,
			"skip exceeds the %d entries at the first timestamp of the range by more than %d", tieCount, MaxLogLimit)
	}
	rest, err := l.findFirst(ctx, l.advance(bounds, timestamp, 1), skip+limit-len(ties))
	return append(ties, rest[min(skip, len(rest)):]...), err
}

// findSpaced returns up to limit entries, each the first that is at least interval past the previous one.
func (l *logQuery) findSpaced(ctx context.Context, bounds cell, limit int, interval time.Duration) ([]*candidate, error) {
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

// findFirst returns the first limit entries of bounds.
func (l *logQuery) findFirst(ctx context.Context, bounds cell, limit int) ([]*candidate, error) {
	if bounds.TimeRange.IsEmpty() {
		return nil, nil
	}
	collected, err := newLogSearch(l, bounds, limit).run(ctx)
	if err != nil {
		return nil, err
	}
	found := collected.Candidates[:min(limit, len(collected.Candidates))]
	if collected.InexactTimestamp == nil || *collected.InexactTimestamp != found[len(found)-1].Entry.Timestamp {
		return found, nil
	}
	found = slices.DeleteFunc(found, func(tie *candidate) bool { return tie.Entry.Timestamp == *collected.InexactTimestamp })
	ties, _, err := l.findTies(ctx, bounds, *collected.InexactTimestamp, 0, limit-len(found))
	return append(found, ties...), err
}
