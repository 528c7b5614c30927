package tail

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
	"ringlog/internal/quorum"
	"ringlog/internal/status"
)

const (
	// maxVisibilityDelay bounds the time from the Arrival of one attempt of a push to the acknowledgment of that attempt,
	// plus the difference between the corrected clocks of two nodes. An attempt that failed can become visible at any time.
	maxVisibilityDelay = time.Minute
	// maxPositionLead is how far a position from another node may lie after the clock, unless that was corrected backward.
	maxPositionLead = time.Second
	// clockDriftDivisor gives the part of a position's age by which the client's clock may have drifted.
	clockDriftDivisor = 1000
	// correctionLookback is how far a resume from a position before such a correction reads back, beyond the position's age.
	correctionLookback = 10 * time.Minute
	// replayStallTimeout is how long the records wait for a replay that gets no page, such as while the bucket is down.
	replayStallTimeout = 5 * time.Second
	// concurrentBatchCount is the maximum number of batches of records that a Follower reads at once.
	concurrentBatchCount = 4
	// The range of Limits.GetPageBytes on a node.
	minPageBytes, maxPageBytes = 1 << 20, 8 << 20
)

var (
	errClockCorrected = finalError{status.Errorf(status.Unavailable, "the cluster's time was corrected backward; reconnect for the later entries")}
	errUnknownAge     = status.Errorf(status.InvalidArgument,
		"the position is after the cluster's time, as after a backward correction, so the entries since then cannot be selected; "+
			"pass position_age, or query the range and open a new tail")
)

// ResumePoint is what a client knows of the tail that it continues.
type ResumePoint struct {
	// Position comes from GetPosition, on any node.
	Position int64
	// Age, unless it is nil, is at most the time since then. It shows whether the cluster's time was corrected backward meanwhile.
	Age *time.Duration
	// HistoryEnd is the result of GetHistoryEnd for Position.
	HistoryEnd *int64
}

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
// that every published object was listed, it replays all sources from the position on. One goroutine may call ReadRecords
// while another calls ReadObjects, so that a slow bucket does not delay the records.
type Follower struct {
	querier *query.Services
	// request covers all time.
	request logs.Request
	// filter excludes the entries that precede the Follower.
	filter       logs.ArrivalFilter
	getPageBytes func() int64
	// futurePosition, unless it is 0, is a position of Resume from before the time was corrected backward.
	futurePosition int64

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
	// Every acknowledged attempt with an Arrival before completeArrival is read, or precedes the Follower.
	completeArrival int64
	// isReplaying makes ReadRecords only list, so that entries are passed on in the order of their arrivals.
	isReplaying bool
	// objectWaitStart is since when ReadObjects has tried to read the bucket without a page or a success, or else zero.
	objectWaitStart time.Time
	// replayedSources holds the sources that the last complete replay has read. It is never modified.
	replayedSources map[plan.SourceKey]bool
}

func newFollower(querier *query.Services, request logs.Request, filter logs.ArrivalFilter, limits Limits) *Follower {
	request.TimeRange = model.AllTime
	if limits.GetPageBytes == nil {
		limits.GetPageBytes = func() int64 { return maxPageBytes }
	}
	return &Follower{
		querier: querier, request: request, filter: filter, getPageBytes: limits.GetPageBytes,
		records: followedRecords{initial: quorum.Cursor{}, cursor: quorum.Cursor{}},
		objects: followedObjects{pending: map[string]quorum.ListedObject{}, listed: catalog.Level0Set{}, reservation: limits.ObjectReservation},
		duplicates: duplicateFilter{
			history: newHistory(cmp.Or(limits.GenerationSize, generationSize)),
			pushes: pushLog{
				maxCount: cmp.Or(limits.LoggedPushCount, maxLoggedPushes), evictedRange: model.EmptyTimeRange,
			},
		},
		progress: followProgress{completeArrival: filter.First},
	}
}

// Follow returns the result of request, which must be logs.Backward, oldest first, and a Follower of what comes after it.
func Follow(ctx context.Context, querier *query.Services, request logs.Request, limits Limits) ([]logs.StoredEntry, *Follower, error) {
	if err := request.Validate(); err != nil {
		return nil, nil, err
	}
	startTime := querier.Clock.Now()
	f := newFollower(querier, request, newOpeningFilter(startTime.UnixMicro(), request.TimeRange.Min-1), limits)
	f.records.startTolerance = clockTolerance
	// The listing precedes the search, so that an entry which arrives between them is read twice rather than never.
	listing, err := f.listSources(ctx, quorum.Cursor{})
	if err != nil {
		return nil, nil, err
	}
	f.progress.marks, f.progress.recordsReadAt = listing.Marks, startTime
	f.records.skipListing(&listing)
	f.skipStoredObjects(ctx, &listing)
	found, err := f.findBacklog(ctx, request)
	return found, f, err
}

// newOpeningFilter returns the filter of a tail that has opened at start. Unlike a later position, start does not lag, so an
// earlier attempt may be unread. The store may drop the retry of that as a copy (probe.MaxCopyDelay).
func newOpeningFilter(start, historyEnd int64) logs.ArrivalFilter {
	return logs.ArrivalFilter{First: start - maxVisibilityDelay.Microseconds(), Start: start, HistoryEnd: historyEnd}
}

// Resume returns a Follower of each entry of request's query whose last arrival is at least point.Position, whatever its timestamp.
func Resume(querier *query.Services, request logs.Request, point ResumePoint, limits Limits) (*Follower, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	filter := logs.ArrivalFilter{First: point.Position, Start: point.Position, HistoryEnd: math.MaxInt64}
	if point.HistoryEnd != nil {
		filter = newOpeningFilter(point.Position, *point.HistoryEnd)
	}
	var futurePosition int64
	age := *cmp.Or(point.Age, new(time.Duration))
	if issueTime := querier.Clock.Now().Add(-age); point.Position > issueTime.Add(maxPositionLead+age/clockDriftDivisor).UnixMicro() {
		if point.Age == nil {
			return nil, errUnknownAge
		}
		start := issueTime.Add(-correctionLookback).UnixMicro()
		futurePosition, filter = point.Position, logs.ArrivalFilter{First: start, Start: start, HistoryEnd: math.MaxInt64}
	}
	f := newFollower(querier, request, filter, limits)
	f.futurePosition = futurePosition
	f.objects.hasGap, f.progress.isReplaying = true, true
	return f, nil
}

// Reopen is Follow as if it had been called at point.Position: its result has only entries that arrived before that, and the
// Follower reads the others.
func Reopen(ctx context.Context, querier *query.Services, request logs.Request, point ResumePoint, limits Limits) ([]logs.StoredEntry, *Follower, error) {
	point.HistoryEnd = new(request.TimeRange.Min - 1)
	f, err := Resume(querier, request, point, limits)
	if err != nil {
		return nil, nil, err
	}
	request.Arrivals = &model.TimeRange{Min: math.MinInt64, Max: point.Position - 1}
	found, err := f.findBacklog(ctx, request)
	return found, f, err
}

func (f *Follower) findBacklog(ctx context.Context, request logs.Request) ([]logs.StoredEntry, error) {
	found, err := f.querier.Logs.FindStored(ctx, request)
	slices.Reverse(found)
	f.duplicates.history.setBacklog(found)
	if len(found) == request.Limit {
		f.filter.HistoryEnd = found[0].Timestamp
	}
	return found, err
}

// GetHistoryEnd returns nil unless position is the one at which the tail has opened. Entries that arrived before that precede
// the tail only up to the returned timestamp.
func (f *Follower) GetHistoryEnd(position int64) *int64 {
	if position != f.filter.Start || f.filter.First == f.filter.Start {
		return nil
	}
	return new(f.filter.HistoryEnd)
}

// GetPosition returns an Arrival before which every acknowledged attempt has been visited, or precedes the Follower.
func (f *Follower) GetPosition() int64 {
	return max(f.filter.Start, f.getProgress().completeArrival)
}

// getFilter returns f.filter without the arrivals that can only be from before a futurePosition.
func (f *Follower) getFilter() logs.ArrivalFilter {
	filter := f.filter
	filter.Excluded = model.TimeRange{Min: f.querier.Clock.Now().Add(maxVisibilityDelay).UnixMicro(), Max: f.futurePosition - 1}
	return filter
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
