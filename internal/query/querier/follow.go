package querier

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/recovery"
)

const (
	// maxVisibilityDelay bounds the time from an entry's Arrival to the acknowledgment of its push, plus the difference
	// between the corrected clocks of two nodes.
	maxVisibilityDelay = time.Minute
	// A Follower reads up to followBatchCount batches at once, each of followBatchBytes uncompressed.
	followBatchBytes = 2 << 20
	followBatchCount = 4
	followQueryKind  = "tail"
)

// StoredEntry is an entry that a log query's pipeline keeps, as it is stored.
type StoredEntry struct {
	Key model.StreamKey
	*model.Entry
}

// FollowVisitor receives the entries of a Follower. Without isReread, an entry is a copy of one that was passed before
// only if a client has sent it again. With it, the Follower could not tell whether it has read these entries before.
type FollowVisitor func(entries []StoredEntry, isReread bool) error

// Follower reads, at least once, each entry of a log query that is pushed after Follow began, whatever its timestamp.
//
// ReadRecords finds nearly all of them, as records that the previous listing did not have. A record can be flushed before
// it is read, so ReadObjects scans each new level-0 object for the pushes that pushLog lacks. Only if an object was
// published or deleted before it was read does it search the tenant's manifest. One goroutine may call ReadRecords while
// another calls ReadObjects, so that a slow bucket does not delay the records.
type Follower struct {
	querier  *Querier
	tenant   string
	pipeline pipelineName
	selector model.Selector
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

func (q *Querier) newFollower(request LogRequest, startTime time.Time) *Follower {
	return &Follower{
		querier: q, tenant: request.Tenant, pipeline: pipelineName{Query: request.Query.String()},
		selector: request.Query.Log.Selector(), startTime: startTime, historyEnd: request.TimeRange.Min - 1,
		readRecords: map[quorum.RecordKey]bool{},
	}
}

// Follow returns the result of request, which must be Backward, oldest first, and a Follower of what comes after it.
func (q *Querier) Follow(ctx context.Context, request LogRequest) ([]StoredEntry, *Follower, error) {
	if err := request.validate(); err != nil {
		return nil, nil, err
	}
	f := q.newFollower(request, q.config.Clock.Now())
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
	found, err := f.findFirst(ctx, newScope(f.selector, q.clampToRetention(f.tenant, request.TimeRange)), nil, Backward, request.Limit)
	if err != nil {
		return nil, nil, err
	}
	slices.Reverse(found)
	if len(found) == request.Limit {
		f.historyEnd = found[0].Timestamp
	}
	return found, f, nil
}

// findFirst returns the first limit entries of bounds. identities is as in entryParameters.
func (f *Follower) findFirst(ctx context.Context, bounds cell, identities []uint64, direction Direction, limit int) ([]StoredEntry, error) {
	var found []*candidate
	_, err := f.querier.runQuery(ctx, followQueryKind, f.tenant, func(ctx context.Context, running *query) (err error) {
		logs := &logQuery{cellPlanner: cellPlanner{running, f.pipeline, f.selector}, direction: direction, identities: identities}
		if logs.sources, err = running.trackSources(ctx, bounds); err == nil {
			found, err = logs.findFirst(ctx, bounds, limit)
		}
		return err
	})
	return convertCandidates(found), err
}

// FindFirstCopies returns, for each of entries, its stored copy with the earliest Arrival.
func (f *Follower) FindFirstCopies(ctx context.Context, entries []StoredEntry) ([]StoredEntry, error) {
	identities, timeRange := make([]uint64, len(entries)), model.EmptyTimeRange
	for index, entry := range entries {
		identities[index] = entry.HashIdentity()
		timeRange = timeRange.Union(model.TimeRange{Min: entry.Timestamp, Max: entry.Timestamp})
	}
	slices.Sort(identities)
	return f.findFirst(ctx, newScope(f.selector, timeRange), identities, Forward, len(entries))
}

func convertCandidates(candidates []*candidate) []StoredEntry {
	entries := make([]StoredEntry, len(candidates))
	for index, found := range candidates {
		entries[index] = StoredEntry{found.Key, found.getEntry()}
	}
	return entries
}

func (f *Follower) getScope() cell {
	return newScope(f.selector, f.querier.clampToRetention(f.tenant, model.AllTime))
}

func (f *Follower) listSources(ctx context.Context, cursor quorum.Cursor) (quorum.Listing, error) {
	var reservation listingReservation
	defer reservation.release()
	return f.querier.listUnpublished(ctx, f.tenant, f.getScope().TimeRange, cursor, &reservation)
}

// newParameters returns parameters that select every matching entry. The caller sets and bounds the sources.
func (f *Follower) newParameters() *entryParameters {
	return &entryParameters{Pipeline: f.pipeline, Cell: f.getScope(), Direction: Forward, Limit: math.MaxInt32}
}

// readBatches calls read for followBatchCount batches at a time, and passes the results to visit in the order of batches.
func readBatches[Batch any](
	ctx context.Context, f *Follower, batches []Batch,
	read func(context.Context, *query, Batch) ([]StoredEntry, error), visit func(Batch, []StoredEntry) error,
) error {
	for chunk := range slices.Chunk(batches, followBatchCount) {
		results := make([][]StoredEntry, len(chunk))
		_, err := f.querier.runQuery(ctx, followQueryKind, f.tenant, func(ctx context.Context, running *query) error {
			group, ctx := recovery.NewGroup(ctx)
			for index := range chunk {
				group.Go(func() (err error) {
					results[index], err = read(ctx, running, chunk[index])
					return err
				})
			}
			return group.Wait()
		})
		for index := 0; err == nil && index < len(chunk); index++ {
			err = visit(chunk[index], results[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
