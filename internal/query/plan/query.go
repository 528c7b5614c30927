package plan

import (
	"context"
	"errors"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/control"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
	"ringlog/internal/status"
)

const (
	// maxSearchAge is the age from which the tasks of a heavy query run in the class sched.Scan.
	maxSearchAge = time.Second
	// urgentLead is the wait of other tasks up to which an urgent one overtakes them. It bounds their delay by a flood of those.
	urgentLead = 3 * time.Second
	// scanTimePerWeight is several times the CPU time, so that the short round trips of a count do not each wait behind a scan.
	scanTimePerWeight = 4 * time.Nanosecond
	// UnaccountedResultBytes is the size of a result that the reservation of its HTTP request covers.
	UnaccountedResultBytes = 64 << 10
	// restartHeadroom is the multiple of a result's size that a restart reserves, which bounds the restarts.
	restartHeadroom = 4
	// maxWorkingFactor is the multiple of the largest result that a query may hold while it computes one: an aggregate, its
	// duplicates, and the replies that are not merged yet.
	maxWorkingFactor = 3
)

// Query is the coordinator's state of one query. Its methods are safe for concurrent use, except as noted.
type Query struct {
	coordinator   *Coordinator
	kind, tenant  string
	deletions     model.Deletions
	priority      control.Priority
	compiledBytes int64
	startTime     time.Time
	result        *memory.Reservation
	lists         listMemory
	// partition is nil unless the query is a partition task.
	partition *partitionListing
	// view is set during RunWithView.
	view *snapshot.View
	// preempt cancels the current attempt, which then restarts. It is nil after that, so that the query finishes.
	preempt func()

	// mutex guards the remaining fields.
	mutex      sync.Mutex
	statistics wire.Statistics
	// overcommitBytes is the peak of the working memory beyond the largest reservation.
	overcommitBytes int64
}

func (q *Query) runWithRestarts(ctx context.Context, class memory.Class, execute func(context.Context, *Query) error) error {
	if err := model.ValidateTenantID(q.tenant); err != nil {
		return status.Errorf(status.InvalidArgument, "%w", err)
	}
	defer func() {
		q.releaseListing()
		q.result.ReleaseAfterResponse(ctx)
	}()
	manager := q.coordinator.config.Memory
	wasPreempted := false
	return manager.RunWithRestart(ctx, memory.Request{Class: class, Tenant: q.tenant}, func(result *memory.Reservation) error {
		// The end of ctx releases attemptContext.
		attemptContext, cancel := context.WithCancelCause(ctx)
		q.result, q.preempt = result, func() { cancel(errPreempted) }
		if wasPreempted {
			q.preempt = nil
		}
		err := execute(attemptContext, q)
		if err != nil && errors.Is(context.Cause(attemptContext), errPreempted) {
			err, wasPreempted = result.NewRestartError(0, 0), true
		}
		manager.AddUnreservedBytes(-q.overcommitBytes)
		q.overcommitBytes = 0
		if result.IsRestartError(err) {
			q.coordinator.restarts.Inc()
			q.releaseListing()
		}
		return err
	})
}

// ReserveResult accounts for a result that has grown to size bytes. It never blocks. The query must return its error.
func (q *Query) ReserveResult(size int64) error {
	if size <= UnaccountedResultBytes {
		return nil
	}
	if err := wire.CheckResultSize(q.coordinator.config.Memory, size); err != nil || q.result.TryGrow(size) {
		return err
	}
	// While memory is short, a tenant may take a fraction of what is free, and its own reservation reduces that.
	q.result.Release()
	if q.result.TryGrow(size) {
		return nil
	}
	// The size is also the priority, so that a tenant's small results are served first.
	restartBytes := getRestartBytes(q.coordinator.config.Memory, size)
	return q.result.NewRestartError(restartBytes, restartBytes)
}

// getRestartBytes adds headroom to size, but not so much that the query would wait for one other tenant's reader, for blocked
// flushes or for an upload. Both classes of results have the same sizes.
func getRestartBytes(manager *memory.Manager, size int64) int64 {
	if limitBytes := manager.GetIsolatedBytes(memory.LogResult); size+size/4 <= limitBytes {
		return min(restartHeadroom*size, limitBytes)
	}
	// Beside blocked flushes, more would take the overcommit that isolates other tenants, so a further restart costs less.
	if limitBytes := manager.GetAvailableBytesExcludingFlush(memory.LogResult); size <= limitBytes {
		return min(restartHeadroom*size, limitBytes)
	}
	if limitBytes := manager.GetAvailableBytes(memory.LogResult); size+size/4 <= limitBytes {
		return min(restartHeadroom*size, limitBytes)
	}
	return restartHeadroom * size
}

// GetTenant returns the tenant whose data the query reads.
func (q *Query) GetTenant() string { return q.tenant }

// GetMaxResultBytes returns the size above which ReserveResult refuses the query.
func (q *Query) GetMaxResultBytes() int64 { return wire.GetMaxResultBytes(q.coordinator.config.Memory) }

// ReserveWorkingMemory is ReserveResult for the result together with intermediate data. The size of that depends on how the
// entries are stored, so it may exceed GetMaxResultBytes. The excess shrinks the cache. A query with an excess holds the whole
// shared pool, so a node has only one.
func (q *Query) ReserveWorkingMemory(size int64) error {
	maxBytes := q.GetMaxResultBytes()
	if size > maxWorkingFactor*maxBytes {
		return q.ReserveResult(size)
	}
	if err := q.ReserveResult(min(size, maxBytes)); err != nil || size <= maxBytes {
		return err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	addedBytes := max(size-maxBytes-q.overcommitBytes, 0)
	q.coordinator.config.Memory.AddUnreservedBytes(addedBytes)
	q.overcommitBytes += addedBytes
	return nil
}

// RunWithCPU runs a step of the coordinator in a CPU slot.
func (q *Query) RunWithCPU(ctx context.Context, step func(checkpoint func() error) error) error {
	return q.coordinator.config.Scheduler.Run(ctx, q.getHeader(0).GetSlotRequest(), step)
}

// RunWithView makes the scopes of work, which must lie in timeRange, take their sources from one snapshot.View. work must scan only
// within RepeatUntilConsistent. It is for a result that combines several scans of an entry, and is not safe for concurrent use.
func (q *Query) RunWithView(ctx context.Context, timeRange model.TimeRange, work func(*snapshot.View) error) (err error) {
	if q.view, err = q.coordinator.snapshots.OpenView(ctx, q.newSnapshotRequest(wire.Cell{TimeRange: timeRange})); err != nil {
		return err
	}
	defer func() { q.view = nil }()
	return work(q.view)
}

// RepeatUntilConsistent calls scan until all of its scopes have had the same entries. Only the last call counts as scanned.
func (q *Query) RepeatUntilConsistent(ctx context.Context, scan func() error) error {
	discardScans := q.BeginAttempt()
	return q.view.Run(func() error {
		if err := discardScans(ctx); err != nil {
			return err
		}
		return scan()
	})
}

// BeginAttempt returns a function that removes all later scans from the query's statistics and from its count of scanned bytes.
func (q *Query) BeginAttempt() (discardScans func(context.Context) error) {
	initial := q.getStatistics()
	return func(ctx context.Context) error {
		current := q.getStatistics()
		current.Add(wire.Statistics{ProcessedBytes: -initial.ProcessedBytes, ProcessedLines: -initial.ProcessedLines})
		return q.discardScans(ctx, current)
	}
}

// discardScans removes the processed bytes and lines of discarded from the query's statistics and limit.
func (q *Query) discardScans(ctx context.Context, discarded wire.Statistics) error {
	q.addStatistics(wire.Statistics{ProcessedBytes: -discarded.ProcessedBytes, ProcessedLines: -discarded.ProcessedLines})
	return control.AddScannedBytes(ctx, -discarded.ProcessedBytes)
}

// TrackSources takes the first snapshot of scope. A query uses one tracker at a time.
func (q *Query) TrackSources(ctx context.Context, scope wire.Cell) (*snapshot.Tracker, error) {
	return q.TrackLeadingSources(ctx, scope, catalog.ListLimit{})
}

// TrackLeadingSources is TrackSources for the part of scope that limit allows.
func (q *Query) TrackLeadingSources(ctx context.Context, scope wire.Cell, limit catalog.ListLimit) (*snapshot.Tracker, error) {
	return q.trackWithCurrentDeletions(ctx, q.newLeadingRequest(scope, limit))
}

func (q *Query) newLeadingRequest(scope wire.Cell, limit catalog.ListLimit) snapshot.Request {
	request := q.newSnapshotRequest(scope)
	request.IsNeeded = func(object *catalog.Object) bool { return !object.HasOnlyLaterCopies }
	if request.Limit = limit; limit.ObjectCount == 0 {
		request.Budget = q.newObjectBudget()
	}
	return request
}

// TrackTailSources is TrackSources for a live tail, with only the manifest's objects that isNeeded selects. A tail has no range
// to shorten, so its objects are never a reason to refuse or delay it.
func (q *Query) TrackTailSources(ctx context.Context, scope wire.Cell, isNeeded func(*catalog.Object) bool) (*snapshot.Tracker, error) {
	request := q.newSnapshotRequest(scope)
	request.IsNeeded = isNeeded
	// The empty cursor omits no record, and makes the listing show which ones are replicated.
	request.List = func(ctx context.Context) (quorum.Listing, error) {
		return q.ListUnpublished(ctx, scope.TimeRange, quorum.Cursor{})
	}
	return q.coordinator.snapshots.TrackSources(ctx, request)
}

func (q *Query) newSnapshotRequest(scope wire.Cell) snapshot.Request {
	return snapshot.Request{
		Tenant: q.tenant, Keys: scope.Keys, TimeRange: scope.TimeRange,
		List: func(ctx context.Context) (quorum.Listing, error) { return q.ListUnpublished(ctx, scope.TimeRange, nil) },
	}
}

// ListUnpublished lists the tenant's records and level-0 objects. It first waits for memory if there are many: during an
// outage of the bucket, a tenant can have millions of records. It is not safe for concurrent use.
func (q *Query) ListUnpublished(ctx context.Context, timeRange model.TimeRange, cursor quorum.Cursor) (quorum.Listing, error) {
	defer q.startPhase(phaseListing).endPhase(ctx)
	for {
		var listing quorum.Listing
		var err error
		if maxRecords := max(q.lists.maxRecordCount, int(q.GetUnaccountedSourceCount())); q.partition != nil {
			listing.Records, err = q.partition.listRecords(ctx, &q.coordinator.config, maxRecords)
		} else {
			listing, err = q.listAllPartitions(ctx, timeRange, maxRecords, cursor)
		}
		excess, isTooLarge := errors.AsType[quorum.TooManyRecordsError](err)
		if !isTooLarge {
			return listing, err
		}
		if err := q.reserveRecords(ctx, excess.RequiredLimit); err != nil {
			return quorum.Listing{}, err
		}
	}
}

func (q *Query) isHeavy() bool { return q.priority == control.PriorityHeavy }

// getHeader returns the header of a task of the given weight. Its priority is the time by which it should finish, so that
// within a tenant a small task overtakes a large one, but not one that has waited for longer than it takes.
func (q *Query) getHeader(weight int64) wire.Header {
	age := time.Since(q.startTime)
	deadline := q.coordinator.config.Clock.Now().Add(time.Duration(weight)*scanTimePerWeight - min(age, maxSearchAge))
	if q.isHeavy() {
		deadline = deadline.Add(q.coordinator.config.Timeout)
	} else if q.priority == control.PriorityUrgent {
		deadline = deadline.Add(-urgentLead)
	}
	return wire.Header{
		Tenant: q.tenant, Priority: deadline.UnixNano(), QueryBytes: q.compiledBytes,
		IsHeavy: q.isHeavy() && age > maxSearchAge, IsNarrow: q.priority == control.PriorityUrgent,
	}
}

func (q *Query) addStatistics(added wire.Statistics) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.statistics.Add(added)
}

func (q *Query) getStatistics() wire.Statistics {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.statistics.ExecutionTime = time.Since(q.startTime)
	return q.statistics
}
