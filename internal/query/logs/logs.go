// Package logs answers log queries: the first entries of a selector and a pipeline, over all streams.
//
// The result is a set, so the sources may be scanned in any order, anywhere and more than once. The coordinator's part is in
// search.go, and the workers' in scan.go. Both keep their first entries in a collector, which removes copies.
// cursor.go explains how one page continues another.
package logs

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/wire"
	"ringlog/internal/query/worker"
	"ringlog/internal/status"
)

// MaxLimit is the largest Request.Limit.
const MaxLimit = 50_000

// The values of plan.Request.Kind.
const (
	logKind  = "log"
	tailKind = "tail"
)

// Request asks for the first Limit entries, in Direction, over all streams.
type Request struct {
	Tenant string
	// Query must be a log query.
	Query *logql.Query
	// TimeRange is inclusive: the HTTP range start <= t < end is {start, end - 1}.
	TimeRange model.TimeRange
	Direction Direction
	Limit     int
	// Cursor, if not nil, is that of the previous page, whose request may differ only in Limit. It overrides CurrentTime.
	Cursor *Cursor
	// Rewind makes the page begin with the first entry of the cursor's timestamp, and so never fail with status.Conflict.
	Rewind bool
	// Interval, if positive, omits each entry that is closer than Interval to the last one returned.
	Interval time.Duration
	// Arrivals, if not nil, selects only the copies whose Arrival or last arrival it contains.
	Arrivals *model.TimeRange
	// CurrentTime is the value of now in templates, in Unix nanoseconds. The default is the time of each call of the Service.
	CurrentTime int64
	// ListsRemovedNames is as in logql.Processor.
	ListsRemovedNames bool
	// ListsIdentities gives each entry the parsed labels model.StoredIdentityName and model.StoredMetadataPrefix.
	ListsIdentities bool
	// Expiries holds the deletions from which pushes are exempt. With ListsIdentities, the entries in their ranges get model.PushedOriginName.
	Expiries block.Exclusions
}

// Result is the answer to a Request.
type Result struct {
	// Entries is in the request's direction, over all streams.
	Entries []logql.Entry
	// Cursor is nil if Entries has fewer entries than the limit, so that no other follows.
	Cursor     *Cursor
	Statistics wire.Statistics
}

// Service coordinates log queries. It is safe for concurrent use.
type Service struct {
	coordinator *plan.Coordinator
	// PhaseDivisor shrinks phases and quotas, so that tests reach many phases with little data. No result depends on it.
	PhaseDivisor float64
}

// NewService returns a service whose queries run on coordinator.
func NewService(coordinator *plan.Coordinator) *Service {
	return &Service{coordinator: coordinator, PhaseDivisor: 1}
}

// RegisterProcedures makes w run the tasks of log queries.
func RegisterProcedures(w *worker.Worker) {
	worker.Handle(w, collectProcedure, collectEntries)
	worker.Handle(w, reduceProcedure, reduceRecords)
	worker.Handle(w, windowProcedure, readWindow)
	worker.Handle(w, readProcedure, readSources)
	worker.Handle(w, surveyProcedure, surveyHeads)
}

// QueryLogs returns the first entries of a log query.
func (s *Service) QueryLogs(ctx context.Context, request Request) (result Result, err error) {
	if err := request.Validate(); err != nil {
		return result, err
	}
	// The workers' filters and the stages that build the result must see one time.
	request.CurrentTime = s.getCurrentTime(&request)
	if request.Cursor != nil {
		request.CurrentTime = request.Cursor.CurrentTime
	}
	result.Statistics, err = s.runQuery(ctx, logKind, &request, func(ctx context.Context, running *logQuery) error {
		// A query with an interval searches once for each of many entries, and one snapshot serves all those searches.
		running.usesPartitionTasks = request.Interval == 0 && running.query.UsesPartitionTasks()
		output := materializer{
			logQuery: running, pipeline: request.Query.WithCurrentTime(request.CurrentTime).Log,
			listsRemovedNames: request.ListsRemovedNames, listsIdentities: request.ListsIdentities, expiries: request.Expiries,
		}
		err := running.findEntries(ctx, &request, func(page []*candidate) error { return output.addPage(ctx, page) })
		if err != nil {
			return err
		}
		if result.Entries = output.entries; len(result.Entries) == request.Limit {
			result.Cursor = running.cursor.buildCursor(&request, running.latestArrival)
		}
		return nil
	})
	return result, err
}

// FindStored is QueryLogs for a live tail, which needs the entries as they are stored.
func (s *Service) FindStored(ctx context.Context, request Request) ([]StoredEntry, error) {
	var found []*candidate
	_, err := s.runQuery(ctx, tailKind, &request, func(ctx context.Context, running *logQuery) error {
		found = nil
		return running.findEntries(ctx, &request, func(page []*candidate) error {
			found = append(found, page...)
			running.retainedBytes += sumSizes(page...)
			return running.query.ReserveResult(running.retainedBytes)
		})
	})
	if err != nil {
		return nil, err
	}
	return convertCandidates(found), nil
}

// FindFirstCopies returns, for each of entries, which request's query keeps, its stored copy with the earliest Arrival.
// The last arrival of that is the latest of all copies.
func (s *Service) FindFirstCopies(ctx context.Context, request Request, entries []StoredEntry) ([]StoredEntry, error) {
	// Copies can differ in their level, and a merge keeps that of the first.
	return s.lookUpCopies(ctx, request, entries, true)
}

// lookUpCopies is FindFirstCopies. Unless ignoresLevel is set, it considers only the copies whose level the query keeps.
func (s *Service) lookUpCopies(ctx context.Context, request Request, entries []StoredEntry, ignoresLevel bool) ([]StoredEntry, error) {
	request.TimeRange = model.EmptyTimeRange
	timestamps := make([]int64, len(entries))
	for index, entry := range entries {
		request.TimeRange = request.TimeRange.Union(model.TimeRange{Min: entry.Timestamp, Max: entry.Timestamp})
		timestamps[index] = entry.Timestamp
	}
	slices.Sort(timestamps)
	mayHaveCopy := func(object *catalog.Object) bool {
		index, _ := slices.BinarySearch(timestamps, object.Section.TimeRange.Min)
		return index < len(timestamps) && timestamps[index] <= object.Section.TimeRange.Max
	}
	var found []*candidate
	_, err := s.runQuery(ctx, tailKind, &request, func(ctx context.Context, running *logQuery) (err error) {
		if ignoresLevel && running.unfiltered != nil {
			running.canonical = *running.unfiltered
		}
		if running.tracker, err = running.query.TrackTailSources(ctx, running.scope, mayHaveCopy); err == nil {
			found, err = running.findFirstCopies(ctx, running.scope, listIdentities(entries), timestamps...)
		}
		return err
	})
	return convertCandidates(found), err
}

func (s *Service) runQuery(
	ctx context.Context, kind string, request *Request, execute func(context.Context, *logQuery) error,
) (wire.Statistics, error) {
	if err := request.Validate(); err != nil {
		return wire.Statistics{}, err
	}
	return s.coordinator.Run(ctx, request.describe(kind), func(ctx context.Context, query *plan.Query) error {
		scope, err := s.coordinator.GetScope(ctx, request.Tenant, request.Query.Log.Selector(), request.TimeRange)
		if err != nil {
			return err
		}
		var unfiltered *logql.Canonical
		if request.Query.Log.FiltersByLevel() && request.Arrivals == nil {
			unfiltered = new(logql.NewSelectorQuery(request.Query.Log.Selector()))
		}
		return execute(ctx, &logQuery{
			service: s, query: query, scope: scope, canonical: s.getCanonical(request), direction: request.Direction,
			arrivals: request.Arrivals, keepsAllEntries: request.Query.Log.KeepsAllEntries() && request.Arrivals == nil, unfiltered: unfiltered,
		})
	})
}

func (s *Service) getCurrentTime(request *Request) int64 {
	return cmp.Or(request.CurrentTime, s.coordinator.GetCurrentTime())
}

func (s *Service) getCanonical(request *Request) logql.Canonical {
	return request.Query.GetCanonical(s.getCurrentTime(request))
}

func (s *Service) getTailScope(request *Request) wire.Cell {
	return s.coordinator.GetTailScope(request.Tenant, request.Query.Log.Selector(), request.TimeRange)
}

func (r *Request) describe(kind string) plan.Request {
	return plan.Request{
		Kind: kind, Tenant: r.Tenant, Text: r.Query.String(), ResultClass: memory.LogResult,
		Exclusions: r.Query.Exclusions,
	}
}

// Validate returns an error with the code status.InvalidArgument if r is not a valid request.
func (r *Request) Validate() error {
	switch {
	case r.Query.Log == nil:
		return status.Errorf(status.InvalidArgument, "expected a log query, but this is a metric query")
	case r.Limit < 1 || r.Limit > MaxLimit:
		return status.Errorf(status.InvalidArgument, "limit is %d; it must be from 1 to %d", r.Limit, MaxLimit)
	case r.Interval < 0:
		return status.Errorf(status.InvalidArgument, "interval is %s; it must not be negative", r.Interval)
	case r.Cursor == nil && r.Rewind:
		return status.Errorf(status.InvalidArgument, "rewind requires a cursor")
	case r.Cursor != nil && r.Cursor.RequestHash != r.hashSelection():
		return status.Errorf(status.InvalidArgument,
			"the cursor belongs to another query; tenant, query, start, end, direction and interval must be those of the first page")
	}
	return nil
}
