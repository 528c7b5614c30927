package tail

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/clock"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
	"ringlog/internal/quorum"
	"ringlog/internal/wait"
)

const (
	// maxVisibilityDelay bounds the time from the Arrival of one attempt of a push to the acknowledgment of that attempt.
	// An attempt that failed can become visible at any time.
	maxVisibilityDelay = clock.LagHistory
	// replayStallTimeout is how long the records wait for a replay that gets no page, such as while the bucket is down.
	replayStallTimeout = 5 * time.Second
	// concurrentBatchCount is the maximum number of batches of records that a Follower reads at once.
	concurrentBatchCount = 4
	// The range of Limits.GetPageBytes on a node.
	minPageBytes, maxPageBytes = 1 << 20, 8 << 20
)

// Batch holds entries that a Follower has not passed before.
type Batch struct {
	Entries []logs.StoredEntry
	// Undecided holds the entries for which the Follower cannot tell, or which may have expired. They must be reported, and not sent.
	Undecided []logs.StoredEntry
	// IsReplay means that the Follower is behind and reads stored data, so that waiting for the client costs no memory.
	IsReplay bool
}

// Visitor receives the entries of a Follower. Its calls are serialized. After an error the Follower must not be used.
type Visitor func(Batch) error

// Limits bounds the memory of a Follower. A field that is 0 has its default.
type Limits struct {
	// GenerationSize is the number of entries in each generation of the history.
	GenerationSize int
	// LoggedPushCount is the number of elements of the log of pushes.
	LoggedPushCount int
	// GetPageBytes returns the size of the entries of objects, and that of records, that the Follower may hold at once.
	GetPageBytes func() int64
	// ObjectReservation covers the list of objects of a replay, while that runs. The caller releases it after the last read.
	ObjectReservation *memory.Reservation
}

// Follower reads each entry of a log query that is pushed after Follow began, whatever its timestamp, and passes it on once.
// journal/decisions/tail-completeness.md has the rules.
//
// ReadRecords finds nearly all of them, as records that the previous listing did not have. A record can be flushed before
// it is read, so ReadObjects compares each new level-0 object with the pushes that were read. Unless the manifest proves
// that every published object was listed and every published record read, it replays all sources from the position on.
// One goroutine may call ReadRecords while another calls ReadObjects, so that a slow bucket does not delay the records.
type Follower struct {
	querier *query.Services
	// request covers all time.
	request logs.Request
	// origin selects the entries to read.
	origin       Cursor
	getPageBytes func() int64

	records    followedRecords
	objects    followedObjects
	duplicates duplicateFilter

	// mutex guards progress.
	mutex    sync.Mutex
	progress followProgress
}

// followProgress is the state that ReadRecords and ReadObjects share.
type followProgress struct {
	// objects holds the level-0 objects of all listings since ReadObjects last took them, by key.
	objects map[string]quorum.ListedObject
	// marks holds the highest marks of all listings. It is nil before the first, and never modified.
	marks catalog.Marks
	// Every record that was acknowledged before recordsReadAt is either read or in an object.
	recordsReadAt time.Time
	// readRecords holds the records of large tenants that are read, or precede the Follower. It is never modified.
	readRecords quorum.Cursor
	// Every acknowledged attempt with an Arrival before completeArrival is read, or precedes the Follower.
	completeArrival int64
	// isReplaying makes ReadRecords only list, so that entries are passed on in the order of their arrivals.
	isReplaying bool
	// objectWaitStart is since when ReadObjects has tried to read the bucket without a page or a success, or else zero.
	objectWaitStart time.Time
	// replayedSources holds the sources that the last complete replay has read. It is never modified.
	replayedSources map[plan.SourceKey]bool
	// replayRanges holds the positions of the replays, oldest first. That of an unfinished one has no end. It is never modified.
	replayRanges []model.TimeRange
}

func newFollower(querier *query.Services, request logs.Request, origin Cursor, limits Limits) *Follower {
	request.TimeRange = model.AllTime
	if limits.GetPageBytes == nil {
		limits.GetPageBytes = func() int64 { return maxPageBytes }
	}
	return &Follower{
		querier: querier, request: request, origin: origin, getPageBytes: limits.GetPageBytes,
		records: followedRecords{initial: quorum.Cursor{}, concurrent: quorum.Cursor{}, cursor: quorum.Cursor{}},
		objects: followedObjects{pending: map[string]quorum.ListedObject{}, listed: catalog.Level0Set{}, reservation: limits.ObjectReservation},
		duplicates: duplicateFilter{
			history: newHistory(cmp.Or(limits.GenerationSize, generationSize)),
			pushes: pushLog{
				maxCount: cmp.Or(limits.LoggedPushCount, maxLoggedPushes), evictedRange: model.EmptyTimeRange,
			},
		},
		progress: followProgress{completeArrival: origin.Position},
	}
}

// Follow returns the result of request, which must be logs.Backward, oldest first, and a Follower of what comes after it.
func Follow(ctx context.Context, querier *query.Services, request logs.Request, limits Limits) ([]logs.StoredEntry, *Follower, error) {
	if err := request.Validate(); err != nil {
		return nil, nil, err
	}
	origin, openingDelay := newOpeningCursor(querier, &request)
	openingTime := time.Now().Add(openingDelay)
	f := newFollower(querier, request, origin, limits)
	f.records.startTolerance = clockTolerance
	// The listing precedes the search, so that an entry which arrives between them is read twice rather than never.
	listing, err := f.listSources(ctx, quorum.Cursor{})
	if err != nil {
		return nil, nil, err
	}
	f.progress.marks, f.progress.recordsReadAt = listing.Marks, time.UnixMicro(origin.Position).Add(maxVisibilityDelay)
	f.records.skipListing(&listing, f.progress.recordsReadAt)
	f.progress.addReadRecords(f.records.cursor)
	f.skipStoredObjects(ctx, &listing)
	found, err := f.findBacklog(ctx, request)
	if len(found) == request.Limit {
		f.origin.HistoryEnd = found[0].Timestamp
	}
	if err == nil && !wait.Sleep(ctx, time.Until(openingTime)) {
		err = context.Cause(ctx)
	}
	return found, f, err
}

// Resume is Follow for the rest of the tail that had cursor, on any node. It takes only the tenant and the query from request.
func Resume(ctx context.Context, querier *query.Services, request logs.Request, cursor Cursor, limits Limits) ([]logs.StoredEntry, *Follower, error) {
	request.TimeRange.Min, request.Limit = cursor.Backlog.Start, int(cmp.Or(cursor.Backlog.Limit, 1))
	if err := cmp.Or(request.Validate(), cursor.applyCorrections(querier)); err != nil {
		return nil, nil, err
	}
	f := newFollower(querier, request, cursor, limits)
	f.objects.hasGap, f.progress.isReplaying = true, true
	f.progress.beginReplayRange(cursor.getReplayStart())
	if cursor.Backlog.Limit == 0 {
		return nil, f, nil
	}
	request.Arrivals = &model.TimeRange{Min: math.MinInt64, Max: cursor.Backlog.EndArrival - 1}
	found, err := f.findBacklog(ctx, request)
	return found, f, err
}

func (f *Follower) findBacklog(ctx context.Context, request logs.Request) ([]logs.StoredEntry, error) {
	found, err := f.querier.Logs.FindStored(ctx, request)
	slices.Reverse(found)
	f.duplicates.history.setBacklog(found)
	return found, err
}

// GetPosition returns an Arrival before which every acknowledged attempt has been visited, or precedes the Follower.
// It returns 0 until a listing has succeeded, so that a resumed tail whose reads fail sends no heartbeat.
func (f *Follower) GetPosition() int64 {
	if progress := f.getProgress(); progress.marks != nil {
		return progress.completeArrival
	}
	return 0
}

// GetCursor returns the cursor of a client that has the earlier entries, and all that were visited when GetPosition returned
// position. If position is 0, the client may have no entry.
func (f *Follower) GetCursor(position int64) Cursor {
	cursor := f.origin
	if position != 0 {
		cursor.Position, cursor.Backlog = position, backlogSelection{}
		for _, positions := range slices.Backward(f.getProgress().replayRanges) {
			if positions.Contains(position) {
				cursor.Backlog.EndArrival = positions.Min
			}
		}
	}
	return cursor
}

// getFilter returns the filter of the entries that f.origin selects.
func (f *Follower) getFilter() logs.ArrivalFilter {
	return logs.ArrivalFilter{
		First: f.origin.Position, Start: f.origin.OpenedAt, HistoryEnd: f.origin.HistoryEnd,
		Excluded: model.TimeRange{Min: f.querier.Clock.Now().Add(maxVisibilityDelay).UnixMicro(), Max: f.origin.OldArrivals.Min - 1},
	}
}

// getProgress returns a copy whose objects must not be used.
func (f *Follower) getProgress() followProgress {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.progress
}

func (f *Follower) updateProgress(update func(*followProgress)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update(&f.progress)
}

func (f *Follower) listSources(ctx context.Context, cursor quorum.Cursor) (listing quorum.Listing, err error) {
	request := plan.Request{Kind: "tail_listing", Tenant: f.request.Tenant, ResultClass: memory.LogResult}
	_, err = f.querier.Coordinator.Run(ctx, request, func(ctx context.Context, running *plan.Query) (err error) {
		return f.querier.Coordinator.ListRetained(ctx, f.request.Tenant, func(retained model.TimeRange) (err error) {
			listing, err = running.ListUnpublished(ctx, retained, cursor)
			return err
		})
	})
	return listing, err
}
