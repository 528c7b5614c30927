package tail

import (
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
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
)

const (
	// maxVisibilityDelay bounds the time from an entry's Arrival to the acknowledgment of its push, plus the difference
	// between the corrected clocks of two nodes.
	maxVisibilityDelay = time.Minute
	// concurrentBatchCount is the number of batches of records that a Follower reads at once.
	concurrentBatchCount = 4
)

// Visitor receives the entries of a Follower. Without isReread, an entry is a copy of one that was passed before
// only if a client has sent it again. With it, the Follower could not tell whether it has read these entries before.
type Visitor func(entries []logs.StoredEntry, isReread bool) error

// Follower reads, at least once, each entry of a log query that is pushed after Follow began, whatever its timestamp.
//
// ReadRecords finds nearly all of them, as records that the previous listing did not have. A record can be flushed before
// it is read, so ReadObjects scans each new level-0 object for the pushes that pushLog lacks. Only if an object was
// published or deleted before it was read does it search the tenant's manifest. One goroutine may call ReadRecords while
// another calls ReadObjects, so that a slow bucket does not delay the records.
type Follower struct {
	querier *query.Services
	// request covers all time.
	request logs.Request
	// An entry that arrived before startTime and has a timestamp up to historyEnd was stored too early to be followed.
	startTime  time.Time
	historyEnd int64
	pushes     pushLog
	// firstArrival is the position of Resume, or 0.
	firstArrival int64

	// cursor is that of the last listing that ReadRecords read completely; readRecords has those of the last listing.
	cursor      quorum.Cursor
	readRecords map[quorum.RecordKey]bool

	// mutex guards progress, and the writes of objects.readAt.
	mutex    sync.Mutex
	progress followProgress

	objects followedObjects
}

// followedObject is a level-0 object, and the marks of the first listing that had it.
type followedObject struct {
	quorum.ListedObject
	marks catalog.Marks
}

// followProgress tells ReadObjects where the entries are that ReadRecords did not read.
type followProgress struct {
	// objects holds the level-0 objects of all listings since ReadObjects last took them, by key.
	objects map[string]followedObject
	marks   catalog.Marks
	// Every record that was acknowledged before recordsReadAt is either read or in an object.
	recordsReadAt time.Time
}

func newFollower(querier *query.Services, request logs.Request, startTime time.Time) *Follower {
	f := &Follower{querier: querier, request: request, startTime: startTime, historyEnd: request.TimeRange.Min - 1, readRecords: map[quorum.RecordKey]bool{}}
	f.request.TimeRange = model.AllTime
	return f
}

// Follow returns the result of request, which must be logs.Backward, oldest first, and a Follower of what comes after it.
func Follow(ctx context.Context, querier *query.Services, request logs.Request) ([]logs.StoredEntry, *Follower, error) {
	if err := request.Validate(); err != nil {
		return nil, nil, err
	}
	f := newFollower(querier, request, querier.Clock.Now())
	// The listing precedes the search, so that an entry which arrives between them is read twice rather than never.
	listing, err := f.listSources(ctx, quorum.Cursor{})
	if err != nil {
		return nil, nil, err
	}
	f.cursor = listing.Cursor
	for index := range listing.Records {
		f.readRecords[listing.Records[index].GetKey()] = true
	}
	f.progress = followProgress{marks: listing.Marks, recordsReadAt: f.startTime}
	f.skipStoredObjects(ctx, listing)
	found, err := querier.Logs.FindStored(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	slices.Reverse(found)
	if len(found) == request.Limit {
		f.historyEnd = found[0].Timestamp
	}
	return found, f, nil
}

// Resume returns a Follower of each entry of request's query whose Arrival is at least position, whatever its timestamp.
// position comes from GetPosition, on any node.
func Resume(querier *query.Services, request logs.Request, position int64) (*Follower, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	f := newFollower(querier, request, time.UnixMicro(position))
	f.firstArrival = position
	f.historyEnd = math.MaxInt64
	f.progress.recordsReadAt = f.startTime
	f.objects = newFollowedObjects(catalog.Marks{}, f.startTime)
	f.objects.mustReadManifest = true
	return f, nil
}

// Reopen is Follow as if it had been called at position: its result has only entries that arrived before position, and the
// Follower reads the others.
func Reopen(ctx context.Context, querier *query.Services, request logs.Request, position int64) ([]logs.StoredEntry, *Follower, error) {
	f, err := Resume(querier, request, position)
	if err != nil {
		return nil, nil, err
	}
	request.ArrivedBefore = position
	found, err := querier.Logs.FindStored(ctx, request)
	slices.Reverse(found)
	return found, f, err
}

// GetPosition returns an Arrival before which every entry has been visited, or precedes the Follower.
func (f *Follower) GetPosition() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return max(f.startTime.UnixMicro(), f.objects.readAt.Add(-maxVisibilityDelay).UnixMicro())
}

// FindFirstCopies returns, for each of entries, its stored copy with the earliest Arrival.
func (f *Follower) FindFirstCopies(ctx context.Context, entries []logs.StoredEntry) ([]logs.StoredEntry, error) {
	return f.querier.Logs.FindFirstCopies(ctx, f.request, entries)
}

func (f *Follower) getScope() wire.Cell {
	return f.querier.Coordinator.GetScope(f.request.Tenant, f.request.Query.Log.Selector(), model.AllTime)
}

func (f *Follower) listSources(ctx context.Context, cursor quorum.Cursor) (listing quorum.Listing, err error) {
	request := plan.Request{Kind: "tail_listing", Tenant: f.request.Tenant, ResultClass: memory.LogResult}
	_, err = f.querier.Coordinator.Run(ctx, request, func(ctx context.Context, running *plan.Query) (err error) {
		listing, err = running.ListUnpublished(ctx, f.getScope().TimeRange, cursor)
		return err
	})
	return listing, err
}
